"""Runs in ClickHouse's environment: `LOGS_FOLDER DATA_FOLDER plain|indexed|legs`. Prints an insert's cost as JSON.

The logs are loaded into a table in memory first, which is not timed. With legs, it then times wallets' holdings.
"""

import json
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from statistics import mean

from rig import TRANSFER_TOPIC

COLUMNS = """
    block UInt64, tx_index UInt32, log_index UInt32, tx_hash FixedString(32), contract FixedString(20),
    topic0 FixedString(32), topic1 FixedString(32), topic2 FixedString(32), topic3 FixedString(32), data String
"""
LOGS = """
    block_number, transaction_index, log_index, transaction_hash, address,
    ifNull(topic0, ''), ifNull(topic1, ''), ifNull(topic2, ''), ifNull(topic3, ''), data
"""
SYNCED = "SETTINGS fsync_after_insert = 1, fsync_part_directory = 1"
# The keys that LedgerProof's locator has.
KEYS = ["contract", "topic1", "topic2", "tx_hash"]

IS_TRANSFER = f"topic0 = unhex('{TRANSFER_TOPIC[2:]}') AND length(data) = 32"
AMOUNT = "reinterpretAsInt256(reverse(data))"
# A transfer has a row for each side. Sums wrap at 256 bits, which is right for any balance that fits.
LEG_COLUMNS = "wallet FixedString(20), block UInt64, log_index UInt32, contract FixedString(20), amount Int256"
LEGS = f"""
    SELECT toFixedString(substring(if(side = 1, topic2, topic1), 13), 20) AS wallet, block, log_index, contract,
        {AMOUNT} * side AS amount
    FROM events ARRAY JOIN [-1, 1] AS side WHERE {IS_TRANSFER}
"""
WALLETS = 100
# A wallet with fewer is left out, as the harness does.
LEAST_LEGS = 20

Ask = Callable[[str], str]


def main() -> None:
    from chdb.session import Session
    from pyarrow.parquet import read_table, write_table

    logs, folder, kind = sys.argv[1:]
    indexes = [f", PROJECTION by_{key} (SELECT _part_offset ORDER BY {key})" for key in KEYS if kind != "plain"]
    session = Session(folder)

    def ask(query: str) -> str:
        return str(session.query(query, "TSV").bytes().decode())

    # ClickHouse refuses the pages of cryo's own files.
    write_table(read_table(logs), f"{logs}.parquet")
    ask(f"CREATE TABLE staged ({COLUMNS}) ENGINE = Memory")
    ask(f"INSERT INTO staged SELECT {LOGS} FROM file('{logs}.parquet') ORDER BY block_number, log_index")
    ask(f"CREATE TABLE events ({COLUMNS}{''.join(indexes)}) ENGINE = MergeTree ORDER BY (block, log_index) {SYNCED}")
    if kind == "legs":
        ask(f"CREATE TABLE legs ({LEG_COLUMNS}) ENGINE = MergeTree ORDER BY (wallet, block) {SYNCED}")
        ask(f"CREATE MATERIALIZED VIEW fill TO legs AS {LEGS}")
        ask("SYSTEM STOP MERGES legs")
    ask("SYSTEM STOP MERGES events")
    seconds, cpu_seconds = time.monotonic(), time.process_time()
    ask("INSERT INTO events SELECT * FROM staged SETTINGS max_insert_threads = 64")
    cost = {"seconds": time.monotonic() - seconds, "cpu_seconds": time.process_time() - cpu_seconds}
    stored = int(ask("SELECT sum(bytes_on_disk) FROM system.parts WHERE active"))
    note = time_wallets(ask, Path(folder)) if kind == "legs" else ""
    print(json.dumps(cost | {"rows": int(ask("SELECT count() FROM events")), "bytes": stored, "note": note}))


def time_wallets(ask: Ask, folder: Path) -> str:
    """The CPU time of a first page of holdings, from disk, once the legs are merged into one part."""
    ask("SYSTEM START MERGES legs")
    ask("OPTIMIZE TABLE legs FINAL")
    by_size = ask(
        f"SELECT hex(wallet) FROM legs GROUP BY wallet HAVING count() >= {LEAST_LEGS} ORDER BY count()"
    ).split()
    block, costs = int(ask("SELECT max(block) FROM events")), []
    for name, share in ("the median wallet", 0.5), ("one at the 99th percentile", 0.99):
        end, spent = int(len(by_size) * share), []
        for wallet in by_size[max(0, end - WALLETS) : end]:
            forget(folder)
            began = time.process_time()
            answer = ask(first_page("amount", f"legs WHERE wallet = unhex('{wallet}') AND block <= {block}"))
            spent.append(time.process_time() - began)
        topic = f"unhex('{wallet:0>64}')"
        transfers = f"staged WHERE {IS_TRANSFER} AND {topic} IN (topic1, topic2)"
        if answer != ask(first_page(f"{AMOUNT} * ((topic2 = {topic}) - (topic1 = {topic}))", transfers)):
            sys.exit(f"the legs of {wallet} differ from its events")
        costs.append(f"{1000 * mean(spent):.1f} CPU-ms for {name}")
    return f"Holdings took {' and '.join(costs)}."


def first_page(change: str, rows: str) -> str:
    totals = f"SELECT hex(contract), toUInt256(sum({change})) AS balance FROM {rows}"
    return f"{totals} GROUP BY contract HAVING balance != 0 ORDER BY contract LIMIT 1000"


def forget(folder: Path) -> None:
    """Takes its files out of the page cache."""
    for path in folder.rglob("*.bin"):
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


if __name__ == "__main__":
    main()
