"""Starts a `ledgerproof demo`, by default on a small chain with extreme amounts, and controls its processes."""

import json
import os
import random
import select
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from checker.chain import PADDING, TRANSFER
from checker.history import Json
from checker.queries import DEPOSIT

HISTORY_BLOCKS = 3200
START_S = 120.0
PROFILE = """
seed = {seed}
history_blocks = {blocks}
history_events = 150_000
history_days = 400
block_time_ms = 100
tip_events = [10, 60]
fork_rate = 0.05
funds = 12
extra_events = "extra.jsonl"
"""


class Node:
    """Held by a process descriptor, so that a signal can never reach a stranger who was given the same ID."""

    def __init__(self, described: Json, log: Path) -> None:
        self.name: str = described["name"]
        self.dir = Path(described["dir"])
        self.lock = threading.Lock()
        self._command, self._log = described["command"], log
        self._process = os.pidfd_open(described["pid"])
        self._child: subprocess.Popen[bytes] | None = None

    def has_ended(self, wait: float | None = 0) -> bool:
        return bool(select.select([self._process], [], [], wait)[0])

    def signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._process, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self.has_ended(wait=None)
        if self._child:
            self._child.wait()

    def start(self) -> None:
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(self._command, stdout=log, stderr=log)
        os.close(self._process)
        self._process = os.pidfd_open(self._child.pid)


@contextmanager
def demo(binary: Path, folder: Path, profile: Path, nodes: int) -> Iterator[tuple[Path, list[Node]]]:
    """Gives the path of cluster.json and the nodes."""
    cluster_file = folder / "demo" / "cluster.json"
    command = ["demo", "--dir=demo", f"--profile={profile.resolve()}", "--port=0", f"--nodes={nodes}"]
    with ExitStack() as stack:
        log = stack.enter_context((folder / "demo.log").open("wb"))
        # With its own home, it does not become the demo that the user's commands default to.
        environment = os.environ | {"HOME": str(folder)}
        process = stack.enter_context(
            subprocess.Popen([binary.resolve(), *command], cwd=folder, env=environment, stdout=log, stderr=log)
        )
        stack.callback(process.terminate)
        deadline = time.monotonic() + START_S
        while not cluster_file.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise TimeoutError(f"the demo did not start: see {log.name}")
            time.sleep(0.1)
        started = [Node(node, folder / f"{node['name']}.log") for node in json.loads(cluster_file.read_text())["nodes"]]
        for node in started:
            stack.callback(node.kill)
        yield cluster_file, started


def write_profile(folder: Path, seed: int) -> Path:
    (folder / "profile.toml").write_text(PROFILE.format(seed=seed, blocks=HISTORY_BLOCKS))
    (folder / "extra.jsonl").write_text("".join(json.dumps(event) + "\n" for event in _extra_events(seed)))
    return folder / "profile.toml"


def _extra_events(seed: int) -> Iterator[Json]:
    """Transfers that take balances below zero and past 256 bits, and deposits that await their ABI."""
    chance = random.Random(seed)
    wallets = [PADDING + chance.randbytes(20).hex() for _ in range(4)]
    token = "0x" + chance.randbytes(20).hex()
    for _ in range(200):
        amount = chance.choice(
            [2**256 - 1, 2**256 - 1, 2 ** chance.choice([53, 63, 64, 127, 128, 255]) + chance.randint(-1, 1), 0]
        )
        topics = [TRANSFER, *chance.choices(wallets, k=2)] if chance.random() < 0.8 else [DEPOSIT, wallets[0]]
        yield {
            "block": chance.randrange(HISTORY_BLOCKS + 1000),
            "address": token,
            "topics": topics,
            "data": f"0x{amount:064x}",
        }
