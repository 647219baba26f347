"""Records, as JSON lines, what a machine and the cluster do."""

import collections
import contextlib
import gzip
import itertools
import json
import os
import re
import shutil
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from . import cluster
from .layout import Machine

INTERVAL = 2
TICKS = os.sysconf("SC_CLK_TCK")
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def sample_machine(machine: Machine) -> None:
    """Each line has what was added since the one before: seconds of each kind, and bytes."""
    before = dict(_counters())
    while True:
        time.sleep(INTERVAL)
        now, gained = dict(_counters()), collections.defaultdict[str, float](float)
        for key, count in now.items():
            gained[key[0]] += max(0, count - before.get(key, 0))
        memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
        levels = {"free": shutil.disk_usage(machine.folder).free, "memory": int(memory["AnonPages:"]) << 10}
        print(json.dumps({"at": time.time(), **levels, **{k: round(v, 2) for k, v in gained.items() if v}}), flush=True)
        before = now


def _counters() -> Iterator[tuple[tuple[str, str], float]]:
    """By name and by what tells apart those of one name."""
    for state, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        yield (state, ""), int(ticks) / TICKS
    for device, *counts in map(str.split, Path("/proc/net/dev").read_text().splitlines()[2:]):
        yield (f"received {device}", ""), int(counts[0])
        yield (f"sent {device}", ""), int(counts[8])
    for disk in Path("/sys/block").iterdir():
        counts = (disk / "stat").read_text().split()
        yield ("disk read", disk.name), int(counts[2]) * 512
        yield ("disk written", disk.name), int(counts[6]) * 512
        yield ("disk busy", disk.name), int(counts[9]) / 1000
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            name, seconds = _cpu(process)
            yield (f"process {name}", process.name), seconds
            for thread in (process / "task").iterdir() if name == "ledgerproof" else []:
                name, seconds = _cpu(thread)
                yield (f"thread {name}", thread.name), seconds


def _cpu(task: Path) -> tuple[str, float]:
    name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return re.sub(r"[-_ ]?\d+$|/.*", "", name), sum(map(int, fields.split()[11:13])) / TICKS


def sample_cluster(client: Machine) -> None:
    """Each second, the status of the first member that gives one."""
    for host in itertools.cycle(client.layout.members):
        with contextlib.suppress(OSError, ValueError):
            while True:
                time.sleep(1)
                status = cluster.status(client, host)
                holders = collections.defaultdict[str, collections.Counter[str]](collections.Counter)
                for lease in status.pop("leases"):
                    holders[lease["task"]][lease["holder"]] += 1
                status["nodes"] = sum(node["up"] for node in status["nodes"])
                print(json.dumps({"at": time.time(), "leases": holders, **status}), flush=True)


def collect(machine: Machine, out: Path) -> None:
    """Copies the logs, with only the steps of ranges and the first few lines of each other kind from a node's."""
    (out := out / machine.host).mkdir(parents=True, exist_ok=True)
    for path in [*machine.folder.glob("*.log"), *machine.folder.glob("*.txt")]:
        with path.open(errors="replace") as lines, gzip.open(out / f"{path.name}.gz", "wt") as copy:
            copy.writelines(_abridged(lines) if path.name == "node.log" else itertools.islice(lines, 10_000))


def _abridged(lines: Iterator[str]) -> Iterator[str]:
    seen = collections.Counter[tuple[str, int]]()
    for line in lines:
        entry: dict[str, Any] = {"at": 0, "message": line}
        with contextlib.suppress(ValueError):
            entry = json.loads(line)
            entry |= entry.pop("fields", {}) | {"at": datetime.fromisoformat(entry.pop("timestamp")).timestamp()}
        seen[kind := (entry["message"], int(entry["at"]) // 60)] += 1
        if entry.get("level") == "DEBUG" or seen[kind] <= 2 or seen[kind].bit_count() == 1:
            yield json.dumps(entry | {"nth": seen[kind]}) + "\n"
