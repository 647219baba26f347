"""Kills or pauses a node in the middle of wide questions, and checks that each still gets the same rows.

python3 -m benchmarks.questions.lost_node --events 40000000 --nodes 5
"""

import argparse
import json
import signal
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from .__main__ import LITERAL
from .cluster import Cluster, own_cluster
from .node import Node
from .questions import POSITION, QUESTIONS
from .subjects import Subjects

NAMES = ["sum_by_recipient", "busiest_token_holders", "funds_recount", "recount_transactions"]
STATEMENTS = {question.name: question.sql for question in QUESTIONS if question.name in NAMES} | {
    "distinct_wallets": "select count(distinct sender), count(distinct recipient), count(*) from transfers",
    "approved_transfers": "select count(*) from transfers t join approvals a using (tx_hash) where owner = sender",
    "long_export": f"select {POSITION}, sender, amount from transfers where tx_index % 8 = 0",
}
FAULTS = [(signal.SIGKILL, 0.3), (signal.SIGKILL, 0.7), (signal.SIGSTOP, 0.5)]


def wait_until_well(cluster: Cluster) -> None:
    while not all(node["up"] for node in cluster.get("/v1/status")["nodes"]):
        time.sleep(0.5)


def disturbed(cluster: Cluster, sql: str, node: Node, fault: signal.Signals, delay: float) -> tuple[bytes, float]:
    timer = threading.Timer(delay, node.signal, [fault])
    timer.start()
    try:
        return cluster.sql(sql, "csv")
    finally:
        timer.join()
        if fault == signal.SIGKILL:
            node.kill()
            node.start()
        node.signal(signal.SIGCONT)
        # Long enough for the node to have started, or to have been found silent.
        time.sleep(3)
        wait_until_well(cluster)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, required=True)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--binary", type=Path, default=Path("target/release/ledgerproof"))
    parser.add_argument("--dir", type=Path, help="keep the cluster's data here, for the next run")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a line of the chain's profile")
    given, wrong = parser.parse_args(), 0
    with ExitStack() as stack:
        folder = given.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(own_cluster(given.binary, folder, given.events, given.set, given.nodes, 120))
        victim = Node(json.loads((folder / "demo" / "cluster.json").read_text())["nodes"][-1], folder / "victim.log")
        stack.callback(victim.kill)
        cluster.urls = cluster.urls[:1]
        fill = Subjects(cluster, 1).draw()
        print(f"{'seconds':22} undisturbed", *(f"{fault.name} at {share:.0%}" for fault, share in FAULTS), sep="  ")
        for name, statement in STATEMENTS.items():
            sql = fill(statement, LITERAL)
            whole, seconds = min((cluster.sql(sql, "csv") for _ in range(2)), key=lambda run: run[1])
            print(f"{name:22} {seconds:11.2f}", end="", flush=True)
            for fault, share in FAULTS:
                rows, took = disturbed(cluster, sql, victim, fault, share * seconds)
                is_same = sorted(rows.splitlines()) == sorted(whole.splitlines())
                print(f"{took:16.2f}" if is_same else f"{'WRONG':>16}", end="", flush=True)
                wrong += not is_same
            print()
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
