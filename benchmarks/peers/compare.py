"""Backfills one Corvid chain with LedgerProof, ClickHouse, cryo and Envio in turn, on the same cores. See README.md."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import median

import contenders
from rig import SOURCE_ADDRESS, BenchmarkError, Rig, Run, output, request, running, wait_until

# The full chain's average.
EVENTS_PER_BLOCK = 244
# Nothing inside can be reached from outside or reach out, and all of it ends with this script. PostgreSQL refuses root.
SANDBOX = "unshare --net --pid --fork --kill-child --mount-proc --map-user=65534 --map-group=65534 --keep-caps"

Setting = dict[str, int]


@dataclass(frozen=True)
class Contender:
    name: str
    backfill: Callable[..., Run]
    keeps_all_events: bool
    # The fastest known comes first.
    settings: list[Setting]


def cryo_dataset(dataset: str) -> Callable[..., Run]:
    return lambda rig, store, **setting: contenders.cryo(rig, store, dataset, **setting)


def settings(names: str, *values: tuple[int, ...]) -> list[Setting]:
    return [dict(zip(names.split(), row, strict=True)) for row in values]


CRYO_SETTINGS = settings(
    "request_blocks chunk_blocks chunks_at_once",
    (32, 32, 24), (16, 16, 24), (8, 64, 12), (4, 16, 24), (20, 200, 4), (64, 512, 12), (1, 1000, 4),
)  # fmt: skip
ENVIO_SETTINGS = settings(
    "request_blocks batch_events",
    (20, 5000), (5, 5000), (20, 1000), (20, 50_000), (100, 5000), (10_000, 5000),
)  # fmt: skip
CONTENDERS = [
    Contender("ledgerproof", contenders.ledgerproof, True, [{}]),
    Contender("clickhouse", partial(contenders.clickhouse, kind="plain"), True, [{}]),
    Contender("clickhouse-indexed", partial(contenders.clickhouse, kind="indexed"), True, [{}]),
    Contender("clickhouse-legs", partial(contenders.clickhouse, kind="legs"), True, [{}]),
    Contender("cryo-logs", cryo_dataset("logs"), True, CRYO_SETTINGS),
    Contender("cryo-transfers", cryo_dataset("erc20_transfers"), False, CRYO_SETTINGS),
    Contender("envio", contenders.envio, False, ENVIO_SETTINGS),
]


def core_list(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


def parse_arguments() -> argparse.Namespace:
    names = [contender.name for contender in CONTENDERS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binaries", type=Path, default="target/release", help="has ledgerproof and harness")
    parser.add_argument("--dir", type=Path, default="target/peers", help="for the peers' packages and the runs' data")
    parser.add_argument("--cores", default="0-3", help="FIRST-LAST, for the contenders")
    parser.add_argument("--source-cores", default="4-7", help="FIRST-LAST, for Corvid and the checks")
    parser.add_argument("--events", type=int, default=15_000_000, help="in the chain's history")
    parser.add_argument("--seed", type=int, default=7, help="of the chain")
    parser.add_argument("--runs", type=int, default=3, help="of each contender")
    parser.add_argument("--only", nargs="+", choices=names, default=names, help="the contenders")
    parser.add_argument("--tune", action="store_true", help="try every setting, not only the fastest known")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    try:
        cores, source_cores = core_list(options.cores), core_list(options.source_cores)
    except ValueError:
        parser.error("give cores as FIRST-LAST")
    if not cores or not source_cores or cores & source_cores or not cores | source_cores <= os.sched_getaffinity(0):
        parser.error("--cores and --source-cores must be this machine's, and must not overlap")
    if min(options.events, options.runs) < 1:
        parser.error("--events and --runs must be at least 1")
    options.binaries, options.dir = options.binaries.resolve(), options.dir.resolve()
    return options


def measure(rig: Rig, scratch: Path, options: argparse.Namespace) -> None:
    """Prints each run as it ends, and then each contender's median and range."""
    transfers = rig.count_transfers()
    stopwatch = rig.stopwatch()
    rig.read_logs([], len)
    cost = stopwatch.read()
    print(f"{options.events:,} events in {rig.blocks:,} blocks, {transfers:,} of them ERC-20 transfers.")
    print(
        f"To a client that discards them, the source serves {options.events / cost.seconds:,.0f} logs/s, "
        f"and {options.events / cost.source_cpu_seconds:,.0f} per CPU-second.\n"
    )
    print("| Contender | Rows | Seconds | Rows/s | Rows/CPU-s | Bytes a row | Cores busy | Source busy | Load |")
    print("|---" * 9 + "|", flush=True)
    entries = [
        (contender, setting)
        for contender in CONTENDERS
        if contender.name in options.only
        for setting in (contender.settings if options.tune else contender.settings[:1])
    ]
    runs: dict[str, list[Run]] = {}
    for contender, setting in entries * options.runs:
        name = " ".join([contender.name, *(f"{key}={value}" for key, value in setting.items())])
        store = scratch / "store"
        store.mkdir()
        run = contender.backfill(rig, store, **setting)
        shutil.rmtree(store)
        expected = options.events if contender.keeps_all_events else transfers
        if run.rows != expected:
            raise BenchmarkError(f"{name} stored {run.rows:,} rows, not {expected:,}")
        runs.setdefault(name, []).append(run)
        print_run(name, run, len(core_list(options.source_cores)))
    print("\n| Contender | Rows/s, median (range) | Rows per CPU-second, median (range) |\n|---|---|---|")
    for name, alike in runs.items():
        per_second = spread([run.rows / run.cost.seconds for run in alike])
        print(f"| {name} | {per_second} | {spread([run.rows / run.cost.cpu_seconds for run in alike])} |")


def print_run(name: str, run: Run, source_cores: int) -> None:
    rows, seconds, cpu = run.rows, run.cost.seconds, run.cost.cpu_seconds
    print(
        f"| {name} | {rows:,} | {seconds:.1f} | {rows / seconds:,.0f} | {rows / cpu:,.0f} "
        f"| {run.bytes_per_copy / rows:.1f} | {cpu / seconds:.1f} "
        f"| {run.cost.source_cpu_seconds / seconds / source_cores:.0%} | {os.getloadavg()[0]:.0f} | {run.note}",
        flush=True,
    )


def spread(rates: list[float]) -> str:
    return f"{median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})"


def run_inside(scratch: Path, options: argparse.Namespace) -> None:
    output(["ip", "link", "set", "lo", "up"])
    os.sched_setaffinity(0, core_list(options.source_cores))
    profile = scratch / "profile.toml"
    # The accounts are the dense profile's. The tip stands still and is empty.
    # No event is malformed, as each peer would keep a different few of those.
    profile.write_text(
        f"seed = {options.seed}\nhistory_events = {options.events}\n"
        f"history_blocks = {-(-options.events // EVENTS_PER_BLOCK)}\nhistory_days = 730\n"
        "block_time_ms = 86_400_000\ntip_events = [0, 0]\nfork_rate = 0\nmix = { malformed = 0 }\n"
        "events_per_account = 500\ncontracts = 1_000_000\nitem_flows = true\n"
    )
    corvid, place = [options.binaries / "ledgerproof", "corvid"], ["--profile", str(profile), "--dir", str(scratch)]
    chain = json.loads(output([*corvid, "describe", *place]))
    output([options.binaries / "harness", "oracle", *place, "--marks", "1", "--out", scratch / "oracle"])
    with running([*corvid, "serve", *place, "--listen", SOURCE_ADDRESS], scratch / "corvid.log") as source:
        wait_until("Corvid", lambda: request(f"http://{SOURCE_ADDRESS}/v1/chain"))
        rig = Rig(options.binaries, options.dir, scratch / "oracle", options.cores, source.pid, chain)
        measure(rig, scratch, options)


def main() -> None:
    options = parse_arguments()
    if options.inside:
        with tempfile.TemporaryDirectory(dir=options.dir) as scratch:
            return run_inside(Path(scratch), options)
    options.dir.mkdir(parents=True, exist_ok=True)
    if any(name.startswith(("cryo", "clickhouse")) for name in options.only):
        contenders.install_python(options.dir / "cryo", contenders.CRYO_PACKAGES)
    if any(name.startswith("clickhouse") for name in options.only):
        contenders.install_python(options.dir / "clickhouse", contenders.CLICKHOUSE_PACKAGES)
    if "envio" in options.only:
        contenders.install_envio(options.dir)
    os.execvp("unshare", [*SANDBOX.split(), sys.executable, *sys.argv, "--inside"])


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
