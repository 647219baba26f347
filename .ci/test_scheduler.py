"""No failed or missing job may pass, and no more may run at once than there are cores."""

import sys
import tempfile
import time
import unittest
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from processes import tree
from scheduler import Job, Outcome, Scheduler, Suite


def shell(name: str, script: str) -> Job:
    return Job(name, ["sh", "-c", script])


def suite(job: Job, *needs: str) -> Suite:
    return Suite(job.name, frozenset(needs), lambda: [job])


def run(suites: Sequence[Suite], cores: int = 2) -> dict[str, Outcome]:
    return {outcome.name: outcome for outcome in Scheduler(suites, cores, lambda _: None).run()}


def passed(outcomes: dict[str, Outcome]) -> dict[str, bool]:
    return {name: outcome.failure is None for name, outcome in outcomes.items()}


class Scheduling(unittest.TestCase):
    def test_every_kind_of_failure_is_reported_and_the_rest_still_run(self) -> None:
        def unlistable() -> list[Job]:
            raise LookupError

        failing = [
            suite(shell("exits", "exit 3")),
            suite(shell("is killed", "kill -KILL $$")),
            suite(Job("is absent", ["/no/such/program"])),
            suite(replace(shell("ends early", "echo 1 passed"), must_print="2 passed")),
            suite(shell("needs a failed job", "true"), "exits"),
            suite(shell("needs what never comes", "true"), "nothing"),
            Suite("cannot be listed", frozenset(), unlistable),
        ]
        outcomes = run([*failing, suite(replace(shell("last", "true"), seconds=0))])
        self.assertEqual(passed(outcomes), {it.name: False for it in failing} | {"last": True})

    def test_jobs_that_do_not_fit_together_run_in_turn_with_the_longest_first(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        alone = replace(shell("", "mkdir busy && sleep 0.1 && rmdir busy"), folder=folder)
        jobs = [replace(alone, name=str(cores), cores=cores, seconds=cores) for cores in (1, 9, 1.5)]
        outcomes = run([suite(job) for job in jobs])
        self.assertEqual(list(passed(outcomes).items()), [("9", True), ("1.5", True), ("1", True)])

    def test_a_job_starts_once_its_need_is_announced(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        build = shell("build", "echo half; for _ in $(seq 600); do [ -e used ] && exit; sleep 0.1; done; false")
        build, use = replace(build, folder=folder, announce=str.split), replace(shell("use", ": >used"), folder=folder)
        self.assertEqual(passed(run([suite(build), suite(use, "half")])), {"build": True, "use": True})

    def test_an_interruption_fails_what_runs_and_what_waits(self) -> None:
        suites = [suite(shell("runs", "exec sleep 600")), suite(shell("waits", "true"))]
        scheduler = Scheduler(suites, 1, lambda _: None)
        scheduler.interrupt()
        failures = [(outcome.name, outcome.failure) for outcome in scheduler.run()]
        self.assertEqual(failures, [("runs", "interrupted"), ("waits", "not run")])

    @unittest.skipUnless(sys.platform == "linux", "it reads /proc")
    def test_a_job_past_its_limit_fails_with_its_output_and_its_processes(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        # It ignores SIGTERM, and one of its children is stopped.
        script = "trap '' TERM; sleep 601 & kill -STOP $!; echo so far; : >ready; sleep 602"

        def once_ready(leader: int) -> str:
            for _ in range(1200):
                if (folder / "ready").exists() and "[1 T " in tree(leader):
                    break
                time.sleep(0.1)
            return tree(leader)

        self.enterContext(patch("scheduler.tree", once_ready))
        suites = [suite(replace(shell("hangs", script), folder=folder))]
        (outcome,) = Scheduler(suites, 8, lambda _: None, limit_s=1).run()
        self.assertEqual((outcome.failure, outcome.output), ("it did not end within 1 s", "so far\n"))
        self.assertRegex(outcome.processes, r"(?s)^\d+ \[1 .*\] sh -c trap.*\n  \d+ \[1 T ")
