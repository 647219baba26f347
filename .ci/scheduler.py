"""Runs jobs from one queue, the longest first, within a number of cores."""

import os
import queue
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

PROGRESS_S = 60
"""After so long without news, the jobs that still run are named."""

GRACE_S = 10
"""How long an interrupted job has to clean up."""


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str]
    cores: float = 1
    """What it keeps busy. One that needs more than there are runs alone."""
    seconds: float = 10
    """About how long it takes. This only orders the queue."""
    variables: Mapping[str, str] = field(default_factory=dict)
    folder: Path | None = None
    must_print: str = ""
    """A regular expression. Without it in its output, the job has failed, whatever its status."""
    announce: Callable[[str], Iterable[str] | None] = lambda _: None
    """What a line of its output says is ready for other jobs. A line that gives None is for people, and is kept."""


@dataclass(frozen=True)
class Suite:
    """Jobs that are listed once all that they need is ready: the names of passed jobs, and what jobs announce."""

    name: str
    needs: frozenset[str]
    jobs: Callable[[], Iterable[Job]]


@dataclass(frozen=True)
class Outcome:
    name: str
    failure: str | None
    output: str = ""
    began: float = 0
    seconds: float = 0
    cpu_seconds: float = 0
    """Of the job's process, and of all those that it waited for."""


class Scheduler:
    """A failure stops only the suites that need the failed job. Each of those gets a failed outcome too."""

    def __init__(self, suites: Iterable[Suite], cores: int, report: Callable[[Outcome], None]) -> None:
        self._waiting, self._cores, self._report = list(suites), cores, report
        self._ready: set[str] = set()
        self._queue: list[Job] = []
        self._running: dict[str, tuple[Job, int]] = {}
        self._news: queue.SimpleQueue[Outcome | str | signal.Signals] = queue.SimpleQueue()
        self._outcomes: list[Outcome] = []
        self._began = time.monotonic()
        self._is_interrupted = False

    def interrupt(self) -> None:
        """Ends the run early, and so fails it. A signal's handler may call this."""
        self._news.put(signal.SIGTERM)

    def run(self) -> list[Outcome]:
        self._start_what_fits()
        while self._running:
            try:
                self._take(self._news.get(timeout=GRACE_S if self._is_interrupted else PROGRESS_S))
            except queue.Empty:
                print(f"Still running at {self._now():.0f} s: {', '.join(self._running)}", flush=True)
                if self._is_interrupted:
                    self._signal(signal.SIGKILL)
            if not self._is_interrupted:
                self._start_what_fits()
        for name in [job.name for job in self._queue]:
            self._outcomes.append(Outcome(name, "not run"))
        for suite in self._waiting:
            lacking = ", ".join(sorted(suite.needs - self._ready))
            self._outcomes.append(Outcome(suite.name, f"not run, for want of {lacking or 'time'}"))
        return self._outcomes

    def _now(self) -> float:
        return time.monotonic() - self._began

    def _take(self, news: Outcome | str | signal.Signals) -> None:
        if isinstance(news, signal.Signals):
            self._is_interrupted = True
            self._signal(news)
        elif isinstance(news, str):
            self._ready.add(news)
        else:
            del self._running[news.name]
            self._record(news)

    def _signal(self, number: signal.Signals) -> None:
        for _, group in self._running.values():
            with suppress(ProcessLookupError):
                os.killpg(group, number)

    def _record(self, outcome: Outcome) -> None:
        self._outcomes.append(outcome)
        self._report(outcome)
        if outcome.failure is None:
            self._ready.add(outcome.name)

    def _start_what_fits(self) -> None:
        for suite in [suite for suite in self._waiting if suite.needs <= self._ready]:
            self._waiting.remove(suite)
            try:
                self._queue += list(suite.jobs())
            except (OSError, LookupError, subprocess.CalledProcessError) as error:
                self._record(Outcome(suite.name, f"its jobs cannot be listed: {error}"))
        self._queue.sort(key=lambda job: -job.seconds)
        # No job passes the first in the queue, or small ones would keep a large one waiting to the end.
        while self._queue and self._fits(self._queue[0]):
            self._start(self._queue.pop(0))

    def _fits(self, job: Job) -> bool:
        return not self._running or job.cores + sum(it.cores for it, _ in self._running.values()) <= self._cores

    def _start(self, job: Job) -> None:
        try:
            process = subprocess.Popen(
                job.command,
                cwd=job.folder,
                env={**os.environ, **job.variables},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                errors="replace",
                process_group=0,
            )
        except OSError as error:
            self._record(Outcome(job.name, f"it cannot be started: {error}"))
            return
        self._running[job.name] = job, process.pid
        threading.Thread(target=self._follow, args=(job, process), daemon=True).start()

    def _follow(self, job: Job, process: subprocess.Popen[str]) -> None:
        began = self._now()
        lines: list[str] = []

        def read() -> None:
            with process.stdout or open(os.devnull) as output:
                for line in output:
                    announced = job.announce(line)
                    if announced is None:
                        lines.append(line)
                    for name in announced or ():
                        self._news.put(name)

        reader = threading.Thread(target=read, daemon=True)
        reader.start()
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode, seconds = os.waitstatus_to_exitcode(status), self._now() - began
        # A process that it left behind may hold the pipe open.
        reader.join(GRACE_S)
        output, failure = "".join(lines), None
        if process.returncode != 0:
            failure = "interrupted" if self._is_interrupted else f"exit status {process.returncode}"
        elif not re.search(job.must_print, output):
            failure = f"it did not print {job.must_print!r}"
        self._news.put(Outcome(job.name, failure, output, began, seconds, usage.ru_utime + usage.ru_stime))
