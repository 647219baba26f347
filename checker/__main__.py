"""The command line. It exits 0 if every promise was tested and kept, 1 if not, and 2 on an error."""

import argparse
import math
import signal
import sys
import threading
from pathlib import Path

from checker import history
from checker.case import Case
from checker.check import UPHEAVALS, check, read_chain
from checker.extremes import extreme_events
from checker.load import Load
from checker.provider import Provider


def record(options: argparse.Namespace) -> bool:
    # Python runs a handler only in the main thread, which sleeps on if another thread takes the signal. So every
    # thread inherits this mask, and one of them waits for the signal.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    provider = Provider(options.provider, options.provider_pem) if options.provider else None
    load = Load(options.cluster, options.out, options.seed, options.ca, options.funds, provider)
    threading.Thread(target=stop_at_sigterm, args=[load.stop], daemon=True).start()
    load.prepare()
    load.run(options.seconds, options.clients, options.summons)
    load.finish()
    return True


def stop_at_sigterm(stop: threading.Event) -> None:
    signal.sigwait([signal.SIGTERM])
    stop.set()


def judge(options: argparse.Namespace) -> bool:
    recorded = history.load(options.record)
    corvid = options.corvid or recorded.setting["corvid"]
    if not corvid:
        raise ValueError("the record names no chain: give --corvid")
    return check(Case(recorded, read_chain(recorded, corvid.rstrip("/")), options.allow_named_losses), options.expect)


def extremes(options: argparse.Namespace) -> bool:
    print(extreme_events(options.seed, options.history_blocks), end="")
    return True


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m checker", description=__doc__)
    commands = top.add_subparsers(required=True)

    command = commands.add_parser("record", help="drive a running cluster, adding funds, ABIs, users and keys")
    command.add_argument("cluster", type=Path, help="its cluster.json")
    command.add_argument("--out", type=Path, required=True)
    command.add_argument("--ca", type=Path, help="default: the ca.pem beside cluster.json")
    command.add_argument("--funds", type=Path, help="the registered funds (default: the file that cluster.json names)")
    command.add_argument("--seconds", type=float, default=math.inf, help="how long to ask (default: until SIGTERM)")
    command.add_argument("--clients", type=int, default=8, help="analysts who ask at once (default: 8)")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--summons", type=Path, help="once this file exists, test every promise and then delete it")
    command.add_argument("--provider", metavar="HOST", help="test sign-in, with an identity provider at this address")
    command.add_argument("--provider-pem", type=Path, help="off loopback, its key and a certificate that nodes trust")
    command.set_defaults(action=record)

    command = commands.add_parser("check", help="judge a record")
    command.add_argument("record", type=Path)
    command.add_argument("--corvid", help="a replica of the chain (default: the one that cluster.json named)")
    command.add_argument(
        "--allow-named-losses",
        action="store_true",
        help="excuse entries that the query log names as lost before they were archived, if most disks went back",
    )
    command.add_argument(
        "--expect", action="append", default=[], choices=UPHEAVALS, help="the run had a restore, or a node's removal"
    )
    command.set_defaults(action=judge)

    command = commands.add_parser("extremes", help="print extreme events, for a profile's extra_events")
    command.add_argument("--history-blocks", type=int, required=True)
    command.add_argument("--seed", type=int, default=1)
    command.set_defaults(action=extremes)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    try:
        sys.exit(0 if arguments.action(arguments) else 1)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
