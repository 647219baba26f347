"""What every contender shares: the chain, the pinned cores, the stopwatch and the CPU accounts."""

import json
import os
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

# Fixed ports are free, because the benchmark has a network namespace to itself.
SOURCE_ADDRESS = "127.0.0.1:7400"
RPC_URL = f"http://{SOURCE_ADDRESS}/rpc"
TRANSFER_TOPIC = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
# ERC-721 transfers share the topic, and have no data.
ERC20_TRANSFER = re.compile(rb'"data":"0x[0-9a-f]{64}"')
# It divides any history's length, and the densest blocks make a reply of about 20 MB.
READ_BLOCKS = 8
POLL_SECONDS = 0.02
PATIENCE_SECONDS = 600
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Command = Sequence[str | Path]


class BenchmarkError(Exception):
    """A run failed or stored the wrong rows, so there is no figure for it."""


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    source_cpu_seconds: float


@dataclass(frozen=True)
class Run:
    cost: Cost
    rows: int
    bytes_per_copy: int
    note: str = ""


def request(url: str, body: object = None, headers: Mapping[str, str] | None = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    with DIRECT.open(urllib.request.Request(url, data, dict(headers or {})), timeout=PATIENCE_SECONDS) as reply:
        return bytes(reply.read())


def wait_until(what: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            if is_done():
                return
        except OSError:
            pass  # The server is not listening yet.
        time.sleep(POLL_SECONDS)
    raise BenchmarkError(f"gave up waiting for {what}")


def output(command: Command) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def folder_bytes(folder: Path, pattern: str) -> int:
    return sum(file.stat().st_size for file in folder.rglob(pattern) if file.is_file())


def cpu_by_process() -> dict[int, float]:
    """CPU seconds of each process in the PID namespace, with its ended children's. For this one, only the latter."""
    seconds = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except OSError:
            continue  # It has just ended, and its parent now accounts for it.
        pid = int(stat.parent.name)
        ticks = fields[13:15] if pid == os.getpid() else fields[11:15]
        seconds[pid] = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return seconds


class Stopwatch:
    """Counts the wall time, and the CPU time of every process, from its creation."""

    def __init__(self, source_pid: int) -> None:
        self._source_pid = source_pid
        self._before = cpu_by_process()
        self._started = time.monotonic()

    def seconds(self) -> float:
        return time.monotonic() - self._started

    def read(self, bystander_pid: int | None = None) -> Cost:
        seconds, now = self.seconds(), cpu_by_process()
        now.pop(bystander_pid or 0, None)
        source = now[self._source_pid] - self._before[self._source_pid]
        return Cost(seconds, sum(now.values()) - sum(self._before.values()) - source, source)


@dataclass
class Rig:
    binaries: Path
    work: Path
    oracle: Path
    cores: str
    source_pid: int
    chain: dict[str, Any]

    @property
    def blocks(self) -> int:
        return int(self.chain["history_blocks"])

    def pinned(self, command: Command) -> Command:
        """`command` on the contenders' cores. All else stays on the source's."""
        return ["taskset", "--cpu-list", self.cores, *command]

    def stopwatch(self) -> Stopwatch:
        # An earlier run's unwritten pages must not slow this one's syncs.
        os.sync()
        return Stopwatch(self.source_pid)

    def read_logs(self, topics: list[str], count: Callable[[bytes], int]) -> int:
        """Reads history through `eth_getLogs`, and sums what `count` finds in each reply."""
        with ProcessPoolExecutor(2 * len(os.sched_getaffinity(0))) as pool:
            starts = range(0, self.blocks, READ_BLOCKS)
            return sum(pool.map(partial(read_range, topics, count), starts, chunksize=4))

    def count_transfers(self) -> int:
        return self.read_logs([TRANSFER_TOPIC], transfers_in)


def read_range(topics: list[str], count: Callable[[bytes], int], start: int) -> int:
    params = [{"fromBlock": hex(start), "toBlock": hex(start + READ_BLOCKS - 1), "topics": topics}]
    return count(request(RPC_URL, {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": params}))


def transfers_in(reply: bytes) -> int:
    return len(ERC20_TRANSFER.findall(reply))


@contextmanager
def running(command: Command, log: Path) -> Iterator["subprocess.Popen[bytes]"]:
    with log.open("ab") as file, subprocess.Popen(command, stdout=file, stderr=file) as process:
        try:
            yield process
        finally:
            process.terminate()
