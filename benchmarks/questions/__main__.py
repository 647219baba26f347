"""Asks each question, and prints a line for it. It exits 1 if an answer was wrong or missing."""

import argparse
import json
import re
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from .cluster import Cluster, NoAnswer, own_cluster
from .questions import QUESTIONS, Kind, Question
from .subjects import Subjects

LITERAL = "'0x{}'"


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m benchmarks.questions", description=__doc__)
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--events", type=int, help="start a cluster on a chain of this size")
    where.add_argument("--demo", type=Path, help="the cluster.json of a demo that runs on this machine")
    where.add_argument("--url", help="the query nodes of a running cluster, with commas between")
    parser.add_argument("--token", help="with --url")
    parser.add_argument("--ca", type=Path, help="with --url: the certificates to trust")
    parser.add_argument("--binary", type=Path, default=Path("target/release/ledgerproof"), help="with --events")
    parser.add_argument("--nodes", type=int, default=3, help="with --events")
    parser.add_argument("--dir", type=Path, help="with --events: keep the cluster's data here, for the next run")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a line of the chain's profile")
    parser.add_argument("--only", default="", metavar="PATTERN", help="the questions whose name or kind matches")
    parser.add_argument("--seed", type=int, default=1, help="picks the funds, wallets and tokens")
    parser.add_argument("--small-runs", type=int, default=9, help="of a question about one subject, each time another")
    parser.add_argument("--runs", type=int, default=1, help="of any other question")
    parser.add_argument("--time-limit", type=float, default=60, help="seconds for one answer")
    parser.add_argument("--explain", action="store_true", help="print each question and its plan too")
    parser.add_argument("--check", action="store_true", help="compare every answer with DuckDB's")
    parser.add_argument("--compare", action="store_true", help="the same, and CPU time with DuckDB's own table")
    given = parser.parse_args()
    given.check |= given.compare
    return given


class Benchmark:
    def __init__(self, cluster: Cluster, given: argparse.Namespace, questions: list[Question]) -> None:
        self.cluster, self.given, self.subjects = cluster, given, Subjects(cluster, given.seed)
        if given.check:
            from .reference import Reference  # A machine that only times a cluster needs no DuckDB.

            statements = " ".join(question.plain_sql or question.sql for question in questions)
            self.reference = Reference(cluster, statements.replace(")", " ").replace(",", " "), given.compare)

    def ask(self, question: Question) -> tuple[str, bool]:
        """The question's figures, and whether all went well."""
        given, cluster, is_small = self.given, self.cluster, question.kind in (Kind.LOOK_UP, Kind.ONE)
        seconds, sizes, cpu, busiest, their_cpu = [], [], [], [], []
        for _ in range(given.small_runs if is_small else given.runs):
            fill, before = self.subjects.draw(), cluster.cpu_seconds()
            sql = " ".join(fill(question.sql, LITERAL).split())
            try:
                reply, took = cluster.sql(sql)
            except NoAnswer as error:
                return f"NO ANSWER: {error}\n    {sql}", False
            spent = [now - then for now, then in zip(cluster.cpu_seconds(), before, strict=True)]
            rows = json.loads(reply)["rows"]
            seconds.append(took)
            sizes.append(len(rows))
            cpu.append(sum(spent))
            busiest.append(max(spent, default=0))
            theirs = fill(question.plain_sql or question.sql, "unhex('{}')")
            if given.check and (difference := self.reference.difference(theirs, rows)):
                return f"WRONG: {difference}\n    {sql}", False
            if given.compare:
                their_cpu.append(self.reference.cpu_seconds(theirs))
        line = f"{median(seconds) * 1e3:9.1f} {max(seconds) * 1e3:9.1f} {median(sizes):7.0f}"
        if cluster.pids:
            line += f" {median(cpu) * 1e3:9.1f} {sum(busiest) / sum(cpu):8.0%}"
        if given.compare:
            line += f" {median(their_cpu) * 1e3:9.1f} {median(cpu) / median(their_cpu):5.2f}x"
        if median(seconds) > question.kind.must_seconds:
            line += f"  over {question.kind.must_seconds:g} s"
        if given.explain:
            line += "\n    ".join(["", sql, *(step[:400] for _, step in cluster.rows(f"explain {sql}"))])
        return line, True


def main() -> int:
    given = options()
    questions = [it for it in QUESTIONS if re.search(given.only, it.name) or given.only == it.kind.label]
    with ExitStack() as stack:
        if given.url:
            cluster = Cluster(given.url.split(","), given.token, given.time_limit, given.ca)
        elif given.demo:
            cluster = Cluster.of_demo(given.demo, given.time_limit)
        else:
            folder = given.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
            own = own_cluster(given.binary, folder, given.events, given.set, given.nodes, given.time_limit)
            cluster = stack.enter_context(own)
        status = cluster.get("/v1/status")
        cluster.at = cluster.at or status["watermark"]["block"]
        print(f"{status['stored_events']:,} events, {status['segments']:,} segments, {len(status['nodes'])} nodes")
        benchmark, failures = Benchmark(cluster, given, questions), 0
        heading = f"{'question':23} {'kind':7} median ms  worst ms    rows"
        print(heading + "    CPU-ms one node" * bool(cluster.pids) + "    DuckDB  ratio" * given.compare, flush=True)
        for question in questions:
            line, went_well = benchmark.ask(question)
            print(f"{question.name:23} {question.kind.label:7} {line}", flush=True)
            failures += not went_well
    print(f"{len(questions) - failures} of {len(questions)} answered" + " as DuckDB does" * given.check)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
