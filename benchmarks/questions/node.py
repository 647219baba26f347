"""One node of a demo, to be killed, paused and started again."""

import os
import select
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any


class Node:
    """Held by a process descriptor, so that a signal can never reach a stranger who was given the same ID."""

    def __init__(self, described: dict[str, Any], log: Path) -> None:
        self._command, self._log = described["command"], log
        self._process = os.pidfd_open(described["pid"])
        self._child: subprocess.Popen[bytes] | None = None

    def signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._process, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        select.select([self._process], [], [])
        if self._child:
            self._child.wait()

    def start(self) -> None:
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(self._command, stdout=log, stderr=log)
        os.close(self._process)
        self._process = os.pidfd_open(self._child.pid)
