"""Builds the project and runs what `cargo test` does, side by side on the cores that this process may use.

It carries on after a failure, and its last lines give the causes.
"""

import argparse
import os
import re
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Sequence

from scheduler import Outcome, Scheduler
from suites import ROOT, Checks, Selection, left_out

CAUSE = re.compile(r"---- .* ----$|FAILED scenarios/|FAIL: |ERROR: |error(\[\w+\])?: | *not ok ")
MOST_CAUSES = 12
"""Further failures are only named."""


def times(seconds: float, cpu_seconds: float) -> str:
    return f"{seconds:6.1f} s {cpu_seconds:7.1f} CPU-s"


def report(outcome: Outcome) -> None:
    verdict = "ok    " if outcome.failure is None else "FAILED"
    print(f"{verdict} from {outcome.began:4.0f} s {times(outcome.seconds, outcome.cpu_seconds)}  {outcome.name}")
    if outcome.failure is not None:
        print(outcome.output, outcome.processes, outcome.failure, sep="")
    sys.stdout.flush()


def cause(output: str, last: int) -> str:
    """Or so many of the last lines, if none names one."""
    lines = output.splitlines()
    starts = [nth for nth, line in enumerate(lines) if CAUSE.match(line)][:3]
    shown = sorted({nth for start in starts for nth in range(start, min(start + 7, len(lines)))})
    return "\n".join(line[:1200] for line in [lines[nth] for nth in shown] or lines[-last:])


def summarise(outcomes: Sequence[Outcome]) -> None:
    """Tests that are jobs of their own count as their program."""
    groups = defaultdict(list)
    for outcome in outcomes:
        groups[re.sub(r"^((ignored/|slow/)?+[^/]+/[^/]+)/.*", r"\1", outcome.name)].append(outcome)
    totals = [(sum(it.cpu_seconds for it in jobs), name, jobs) for name, jobs in groups.items()]
    print("\n==== The most CPU time")
    for cpu_seconds, name, jobs in sorted(totals, reverse=True)[:15]:
        end = max(it.began + it.seconds for it in jobs)
        print(f"{times(sum(it.seconds for it in jobs), cpu_seconds)}, until {end:4.0f} s  {name}")


def explain(failed: Sequence[Outcome]) -> None:
    for outcome in failed[:MOST_CAUSES]:
        print(f"\n==== Why {outcome.name} failed: {outcome.failure}")
        print(f"{outcome.processes}{cause(outcome.output, 60 if outcome.processes else 12)}".rstrip())
    names = [outcome.name for outcome in failed]
    print("\nFAILED:", *names[:40], *([f"and {len(names) - 40} more"] if names[40:] else []))


def main() -> int:
    parser = argparse.ArgumentParser("./run-tests", description=__doc__)
    parser.add_argument("names", nargs="*", help="only what begins so, such as store/ or query/sql/gaps::")
    parser.add_argument("--skip", action="append", default=[], metavar="NAME", help="not what begins so")
    parser.add_argument("--list", action="store_true", help="print the names of the suites, and run nothing")
    parser.add_argument("--ci", action="store_true", help="every other check too; .ci/run prepares for this")
    arguments = parser.parse_intermixed_args()
    os.chdir(ROOT)
    cores = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    reasons = left_out() if arguments.ci else {}
    selection = Selection(arguments.names, [*arguments.skip, *reasons])
    checks = Checks(cores, selection)
    suites = [it for it in [*checks.plain(), *(checks.others() if arguments.ci else [])] if selection.reaches(it.name)]
    if arguments.list:
        print(*(suite.name for suite in suites), sep="\n")
        return 0
    needs = {need for suite in suites for need in suite.needs}
    first = [checks.install()] * ("install" in needs) + [checks.build()] * bool(needs - {"install"})

    began, scheduler = time.monotonic(), Scheduler(first + suites, cores, report)
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: scheduler.interrupt())
    outcomes = scheduler.run()
    unmet = [
        name for name in arguments.names if not any(it.startswith(name) for it in ran(outcomes, checks, selection))
    ]
    failed = [it for it in outcomes if it.failure] + [Outcome(name, "nothing of that name ran") for name in unmet]

    summarise(outcomes)
    for name in checks.listed:
        for reason in (reason for start, reason in reasons.items() if name.startswith(start)):
            print(f"LEFT OUT: {name}, since {reason}.")
    spent = times(time.monotonic() - began, sum(it.cpu_seconds for it in outcomes))
    print(f"In all: {len(outcomes)} jobs on {cores} cores, {spent}")
    if failed:
        explain(failed)
        return 1
    print("All that were asked for passed." if arguments.names or arguments.skip else "All tests passed.")
    return 0


def ran(outcomes: Sequence[Outcome], checks: Checks, selection: Selection) -> list[str]:
    return [outcome.name for outcome in outcomes] + list(filter(selection.has, checks.listed))


if __name__ == "__main__":
    sys.exit(main())
