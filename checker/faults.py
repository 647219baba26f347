"""Overlapping faults, drawn from a seed, that stay within the fault model."""

import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from checker.client import Client, fetch
from checker.demo import Node
from checker.history import Entry, Json
from checker.load import is_whole

LASTS_S = (0.2, 7.0)
"""From less than an election to more than a lease."""
CALM_S = (1.0, 8.0)

Fault = Callable[[random.Random], None]


class Faults:
    def __init__(self, nodes: list[Node], client: Client, corvid: str) -> None:
        self._nodes, self._client, self._corvid = nodes, client, corvid
        self._over = threading.Event()

    @contextmanager
    def injected(self, seed: int) -> Iterator[None]:
        """Faults in a lane follow one another, and lanes overlap. All have been undone when this ends."""
        lanes: list[list[Fault]] = [
            [self.kill, self.pause],
            [self.kill, self.pause, self.kill_all],
            [self.wipe, self.older_disk],
            [self.fork, self.fork, self.withhold],
        ]
        with ThreadPoolExecutor(len(lanes)) as pool:
            jobs = [pool.submit(self._lane, lane, random.Random(f"{seed} {n}")) for n, lane in enumerate(lanes)]
            try:
                yield
            finally:
                self._over.set()
            for job in jobs:
                job.result()
        for node in self._nodes:
            self._note_death(node)

    def _lane(self, faults: list[Fault], chance: random.Random) -> None:
        while not self._over.wait(chance.uniform(*CALM_S)):
            chance.choice(faults)(chance)

    @contextmanager
    def _striking(self, what: str, nodes: list[Node]) -> Iterator[None]:
        with ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.lock)
                self._note_death(node)
            start = time.monotonic()
            yield
        name = ",".join(node.name for node in nodes)
        self._client.recorder.add(Entry("fault", {"what": what}, name, None, start, time.monotonic(), 200, {}))

    def _note_death(self, node: Node) -> None:
        if node.has_ended():
            now = time.monotonic()
            self._client.recorder.add(Entry("died", {}, node.name, None, now, now, 0, "the process ended by itself"))
            node.start()

    def _restart(self, what: str, nodes: list[Node], chance: random.Random) -> None:
        with self._striking(what, nodes):
            for node in nodes:
                node.signal(signal.SIGKILL)
            for node in nodes:
                node.kill()
            time.sleep(chance.uniform(*LASTS_S))
            for node in nodes:
                if what == "wipe":
                    shutil.rmtree(node.dir)
                node.start()

    def _victim(self, chance: random.Random) -> Node:
        """In a large cluster, a random node is seldom the leader or the tip's owner."""
        node, role = chance.choice(self._nodes), chance.choice(["leader", "tip_owner", "", ""])
        if role and (status := self._client.call(node.name, "status", {})).answered:
            return next((other for other in self._nodes if other.name == status.reply[role]), node)
        return node

    def kill(self, chance: random.Random) -> None:
        self._restart("kill", [self._victim(chance)], chance)

    def kill_all(self, chance: random.Random) -> None:
        self._restart("kill_all", self._nodes, chance)

    def pause(self, chance: random.Random) -> None:
        node = self._victim(chance)
        with self._striking("pause", [node]):
            node.signal(signal.SIGSTOP)
            time.sleep(chance.uniform(*LASTS_S))
            node.signal(signal.SIGCONT)

    def wipe(self, chance: random.Random) -> None:
        node = self._victim(chance)
        self._restart("wipe", [node], chance)
        self._await_repair(node)

    def older_disk(self, chance: random.Random) -> None:
        node = self._victim(chance)
        copy = node.dir.with_suffix(".older")
        with self._striking("older_disk", [node]):
            node.kill()
            node.dir.mkdir(exist_ok=True)
            shutil.copytree(node.dir, copy)
            node.start()
            time.sleep(2 * chance.uniform(*LASTS_S))
            node.kill()
            shutil.rmtree(node.dir)
            copy.rename(node.dir)
            node.start()
        self._await_repair(node)

    def _await_repair(self, node: Node) -> None:
        """Only one disk may be lost at a time. Two looks, because a node answers before it has reported its losses."""
        for _ in range(2):
            while not self._over.wait(1) and not is_whole(self._client.call(node.name, "status", {})):
                pass

    def fork(self, chance: random.Random) -> None:
        with self._striking("fork", []):
            kind = chance.choice(["fresh", "same_counts", "returning", "comeback"])
            self._control("fork", {"depth": chance.choice([2, 9, 30]), "kind": kind})

    def withhold(self, chance: random.Random) -> None:
        with self._striking("withhold", []):
            self._control("withhold", {"block": json.loads(fetch(f"{self._corvid}/control/state")[1])["head"] + 5})
            time.sleep(2 * chance.uniform(*LASTS_S))
            self._control("release", {"kind": "withhold"})

    def _control(self, call: str, body: Json) -> None:
        status, reply = fetch(f"{self._corvid}/control/{call}", "POST", json.dumps(body))
        if status != 200:
            raise ValueError(f"Corvid refused {call}: {reply!r}")
