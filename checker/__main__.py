"""The command line. It exits 0 if every promise was tested and kept, 1 if not, and 2 on an error."""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

from checker import history
from checker.check import check, read_chain
from checker.demo import demo, write_profile
from checker.faults import Faults
from checker.load import Load


def record(options: argparse.Namespace) -> bool:
    load = Load(options.cluster, options.out, options.seed, options.ca, options.funds)
    load.wait_for_watermark()
    load.run(options.seconds, options.clients)
    load.finish()
    return True


def judge(options: argparse.Namespace) -> bool:
    recorded = history.load(options.record)
    corvid = options.corvid or recorded.setting["corvid"]
    if not corvid:
        raise ValueError("the record names no chain: give --corvid")
    return check(recorded, read_chain(recorded, corvid.rstrip("/")))


def run(options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="checker-"))
    print(f"working in {folder}, which is kept unless the check passes", flush=True)
    profile = options.profile or write_profile(folder, options.seed)
    with demo(options.binary, folder, profile, options.nodes) as (cluster, nodes):
        corvid = json.loads(cluster.read_text())["corvid"]
        load = Load(cluster, folder / "record.jsonl", options.seed)
        with Faults(nodes, load.client, corvid).injected(options.seed):
            load.wait_for_watermark()
            load.run(options.seconds, options.clients)
        load.finish()
        recorded = history.load(folder / "record.jsonl")
        chain = read_chain(recorded, corvid)
    passed = check(recorded, chain)
    # To a client, a panic in one request looks like any other 503.
    for log in folder.rglob("*.log"):
        if b"panicked at" in log.read_bytes():
            print(f"PANIC in {log}")
            passed = False
    if passed:
        shutil.rmtree(folder)
    return passed


def parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--seconds", type=float, default=120, help="how long the clients ask (default: 120)")
    load.add_argument("--clients", type=int, default=8, help="analysts who ask at once (default: 8)")
    load.add_argument("--seed", type=int, default=1)
    top = argparse.ArgumentParser(prog="python3 -m checker", description=__doc__)
    commands = top.add_subparsers(required=True)

    command = commands.add_parser(
        "record", parents=[load], help="drive a running cluster, adding funds, ABIs, users and keys"
    )
    command.add_argument("cluster", type=Path, help="its cluster.json")
    command.add_argument("--out", type=Path, required=True)
    command.add_argument("--ca", type=Path, help="default: the ca.pem beside cluster.json")
    command.add_argument("--funds", type=Path, help="the registered funds (default: the file that cluster.json names)")
    command.set_defaults(action=record)

    command = commands.add_parser("check", help="judge a record")
    command.add_argument("record", type=Path)
    command.add_argument("--corvid", help="a replica of the chain (default: the one that cluster.json named)")
    command.set_defaults(action=judge)

    command = commands.add_parser("run", parents=[load], help="start a demo, record it under faults, and judge it")
    command.add_argument("--binary", type=Path, default=Path("target/release/ledgerproof"))
    command.add_argument("--nodes", type=int, default=5)
    command.add_argument("--profile", type=Path, help="the chain's (default: a small one, drawn from the seed)")
    command.set_defaults(action=run)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    try:
        sys.exit(0 if arguments.action(arguments) else 1)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
