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

from processes import tree

PROGRESS_S = 60
"""After so long without news, the jobs that still run are named."""

GRACE_S = 10
"""How long a job that is stopped has to clean up."""

LIMIT_S = 40 * 60
"""For any one job. The longest takes a quarter of it on a busy machine. Under eight cores, it grows in proportion."""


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
    processes: str = ""
    """Where they stood, if the job had to be stopped."""


class Scheduler:
    """A failure stops only the suites that need the failed job. Each of those gets a failed outcome too."""

    def __init__(
        self, suites: Iterable[Suite], cores: int, report: Callable[[Outcome], None], limit_s: float = LIMIT_S
    ) -> None:
        self._waiting, self._cores, self._report = list(suites), cores, report
        self._limit_s = limit_s * max(1, 8 / cores)
        self._ready: set[str] = set()
        self._queue: list[Job] = []
        self._running: dict[str, tuple[Job, threading.Event]] = {}
        """Each with the event that ends the wait for it."""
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
                self._take(self._news.get(timeout=PROGRESS_S))
            except queue.Empty:
                print(f"Still running at {self._now():.0f} s: {', '.join(self._running)}", flush=True)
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
            for _, is_over in self._running.values():
                is_over.set()
        elif isinstance(news, str):
            self._ready.add(news)
        else:
            del self._running[news.name]
            self._record(news)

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
            except (OSError, LookupError, subprocess.SubprocessError) as error:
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
        is_over = threading.Event()
        self._running[job.name] = job, is_over
        threading.Thread(target=self._follow, args=(job, process, is_over), daemon=True).start()

    def _follow(self, job: Job, process: subprocess.Popen[str], is_over: threading.Event) -> None:
        began, cpu_seconds = self._now(), 0.0
        lines: list[str] = []

        def read() -> None:
            with process.stdout or open(os.devnull) as output:
                for line in output:
                    announced = job.announce(line)
                    if announced is None:
                        lines.append(line)
                    for name in announced or ():
                        self._news.put(name)

        def wait() -> None:
            nonlocal cpu_seconds
            _, status, usage = os.wait4(process.pid, 0)
            cpu_seconds, process.returncode = usage.ru_utime + usage.ru_stime, os.waitstatus_to_exitcode(status)
            is_over.set()

        reader, waiter = (threading.Thread(target=target, daemon=True) for target in (read, wait))
        reader.start()
        waiter.start()
        is_over.wait(self._limit_s)
        failure, processes = None, ""
        if process.returncode is None:
            failure = "interrupted" if self._is_interrupted else f"it did not end within {self._limit_s:.0f} s"
            processes = tree(process.pid)
            _stop(process.pid, waiter)
        elif process.returncode != 0:
            failure = f"exit status {process.returncode}"
        seconds = self._now() - began
        # A process that it left behind may hold the pipe open.
        reader.join(GRACE_S)
        output = "".join(lines)
        if failure is None and not re.search(job.must_print, output):
            failure = f"it did not print {job.must_print!r}"
        self._news.put(Outcome(job.name, failure, output, began, seconds, cpu_seconds, processes))


def _stop(group: int, waiter: threading.Thread) -> None:
    """A process that the kernel holds may outlast even this."""
    for number in signal.SIGTERM, signal.SIGKILL:
        with suppress(ProcessLookupError):
            os.killpg(group, number)
        waiter.join(GRACE_S)
