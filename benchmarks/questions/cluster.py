"""The cluster that is asked: one that is running, or a demo of the benchmark's own."""

import json
import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from checker.demo import demo

Rows = list[list[Any]]

# As on the full chain, so that a quarter is the same share of any chain.
EVENTS_PER_BLOCK = 244
HISTORY_DAYS = 1041


class NoAnswer(Exception):
    """The cluster refused, could not be reached, or took too long."""


@dataclass
class Cluster:
    urls: list[str]
    token: str
    time_limit: float
    ca: Path | None = None
    pids: list[int] = field(default_factory=list)
    """The nodes' processes, if they are on this machine."""
    at: int | None = None
    calls: int = 0

    @classmethod
    def of_demo(cls, cluster_file: Path, time_limit: float) -> "Cluster":
        described = json.loads(cluster_file.read_text())
        urls, pids = ([node[key] for node in described["nodes"]] for key in ("http", "pid"))
        return cls(urls, described["token"], time_limit, pids=pids)

    def call(self, path: str, body: object = None) -> tuple[bytes, float]:
        """Asks the next node. The seconds leave out connecting, since an analyst's tool stays connected."""
        self.calls += 1
        url = urlsplit(self.urls[self.calls % len(self.urls)])
        link = (
            HTTPSConnection(url.netloc, timeout=self.time_limit, context=ssl.create_default_context(cafile=self.ca))
            if url.scheme == "https"
            else HTTPConnection(url.netloc, timeout=self.time_limit)
        )
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        try:
            with closing(link):
                link.connect()
                started = time.perf_counter()
                link.request(method, path, data, {"Authorization": f"Bearer {self.token}"})
                response = link.getresponse()
                reply, seconds = response.read(), time.perf_counter() - started
        except TimeoutError as error:
            raise NoAnswer(f"none within {self.time_limit:g} s") from error
        except (OSError, HTTPException) as error:
            raise NoAnswer(f"{url.netloc}: {error!r}") from error
        if response.status != 200:
            raise NoAnswer(f"{response.status} after {seconds:.1f} s: {reply.decode(errors='replace')[:600]}")
        return reply, seconds

    def get(self, path: str) -> Any:  # noqa: ANN401
        return json.loads(self.call(path)[0])

    def sql(self, sql: str, form: str = "json") -> tuple[bytes, float]:
        return self.call("/v1/sql", {"sql": sql, "at": self.at, "format": form})

    def rows(self, sql: str) -> Rows:
        return list(json.loads(self.sql(sql)[0])["rows"])

    def cpu_seconds(self) -> list[float]:
        # Linux's clock for a process, which clock_getcpuclockid(3) would give.
        return [time.clock_gettime(~pid << 3 | 2) for pid in self.pids]


@contextmanager
def own_cluster(
    binary: Path, folder: Path, events: int, settings: Sequence[str], nodes: int, time_limit: float
) -> Iterator[Cluster]:
    """Indexes a chain of this size in `folder`, or resumes the one that is there."""
    blocks = events // EVENTS_PER_BLOCK // 64 * 64
    lines = [f"history_events = {events}", f"history_blocks = {blocks}", f"history_days = {HISTORY_DAYS}"]
    folder.mkdir(parents=True, exist_ok=True)
    # The tip is thin, so that the nodes' CPU time is that of the questions.
    (folder / "profile.toml").write_text("\n".join([*lines, "tip_events = [1, 2]", *settings]))
    (folder / "demo" / "cluster.json").unlink(missing_ok=True)
    with demo(binary, folder, folder / "profile.toml", nodes) as cluster_file:
        cluster = Cluster.of_demo(cluster_file, time_limit)
        while not _has_indexed(cluster.get("/v1/status"), blocks):
            time.sleep(0.5)
        cluster.at = blocks - 1
        yield cluster


def _has_indexed(status: dict[str, Any], blocks: int) -> bool:
    certified = (status["watermark"] or {}).get("block") or 0
    return certified >= blocks - 1 and not status["index_backlog"] and not status["under_replicated"]
