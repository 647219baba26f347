"""Runs in ClickHouse's environment: `LOGS_FOLDER DATA_FOLDER plain|indexed`. Prints the cost of one insert, as JSON.

The logs are loaded into a table in memory first, which is not timed.
"""

import json
import sys
import time

COLUMNS = """
    block UInt64, tx_index UInt32, log_index UInt32, tx_hash FixedString(32), contract FixedString(20),
    topic0 FixedString(32), topic1 FixedString(32), topic2 FixedString(32), topic3 FixedString(32), data String
"""
LOGS = """
    block_number, transaction_index, log_index, transaction_hash, address,
    ifNull(topic0, ''), ifNull(topic1, ''), ifNull(topic2, ''), ifNull(topic3, ''), data
"""
# The keys that LedgerProof's locator has.
KEYS = ["contract", "topic1", "topic2", "tx_hash"]


def main() -> None:
    from chdb.session import Session
    from pyarrow.parquet import read_table, write_table

    logs, folder, kind = sys.argv[1:]
    indexes = [f", PROJECTION by_{key} (SELECT _part_offset ORDER BY {key})" for key in KEYS if kind == "indexed"]
    session = Session(folder)

    def number(query: str) -> int:
        return int(session.query(query, "CSV").bytes())

    # ClickHouse refuses the pages of cryo's own files.
    write_table(read_table(logs), f"{logs}.parquet")
    session.query(f"CREATE TABLE staged ({COLUMNS}) ENGINE = Memory")
    session.query(f"INSERT INTO staged SELECT {LOGS} FROM file('{logs}.parquet') ORDER BY block_number, log_index")
    session.query(
        f"CREATE TABLE events ({COLUMNS}{''.join(indexes)}) ENGINE = MergeTree ORDER BY (block, log_index) "
        "SETTINGS fsync_after_insert = 1, fsync_part_directory = 1"
    )
    session.query("SYSTEM STOP MERGES events")
    seconds, cpu_seconds = time.monotonic(), time.process_time()
    session.query("INSERT INTO events SELECT * FROM staged SETTINGS max_insert_threads = 64")
    cost = {"seconds": time.monotonic() - seconds, "cpu_seconds": time.process_time() - cpu_seconds}
    stored = number("SELECT sum(bytes_on_disk) FROM system.parts WHERE table = 'events' AND active")
    print(json.dumps(cost | {"rows": number("SELECT count() FROM events"), "bytes": stored}))


if __name__ == "__main__":
    main()
