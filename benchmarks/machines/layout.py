"""Which machine does what, and where its files are."""

import ipaddress
import os
import socket
import subprocess
import time
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

ZONES = ("east", "west", "north")


@dataclass(frozen=True)
class Layout:
    """The keys of a layout file. Nodes and members take the zones in turn."""

    programs: str
    chain: str
    data: str
    port: int
    members: list[str]
    nodes: list[str]
    buckets: list[str]
    sources: list[str]
    client: str

    @classmethod
    def read(cls, path: Path) -> Self:
        return cls(**tomllib.loads(path.read_text()))

    def role(self, host: str) -> str:
        roles = {"member": self.members, "node": self.nodes, "bucket": self.buckets, "source": self.sources}
        return next((role for role, hosts in roles.items() if host in hosts), "client")

    def names(self) -> dict[str, str]:
        """Each node's name in the cluster, by host."""
        members = {host: f"m{nth}" for nth, host in enumerate(self.members)}
        return members | {host: f"n{nth}" for nth, host in enumerate(self.nodes)}

    def zone(self, host: str) -> str:
        return ZONES[(self.members if host in self.members else self.nodes).index(host) % len(ZONES)]

    def url(self, host: str) -> str:
        """Of the node on that host."""
        return f"{'http' if is_loopback(host) else 'https'}://{host}:{self.port + 1}"

    def source_urls(self) -> list[str]:
        return [f"http://{host}:{self.port}" for host in self.sources]


@dataclass(frozen=True)
class Machine:
    """The one that this process runs on."""

    layout: Layout
    host: str

    @property
    def folder(self) -> Path:
        folder = Path(self.layout.data, self.host).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    @property
    def bind(self) -> str:
        return self.host if is_loopback(self.host) else "0.0.0.0"

    def program(self, name: str) -> str:
        return str(Path(self.layout.programs, name).resolve())

    def spawn(self, name: str, command: Sequence[str], variables: Mapping[str, str]) -> None:
        """Starts a program that outlives this one, with NAME.log and NAME.pid in the folder."""
        with (self.folder / f"{name}.log").open("a") as log:
            environment = {**os.environ, **variables}
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
        (self.folder / f"{name}.pid").write_text(str(child.pid))

    def signal(self, name: str, number: int) -> None:
        """Sends it to a program that `spawn` started, if that still runs."""
        path = self.folder / f"{name}.pid"
        # A loss of power can leave the file empty.
        if path.exists() and (pid := path.read_text()) and Path("/proc", pid).exists():
            os.kill(int(pid), number)


def is_loopback(host: str) -> bool:
    return host[0].isdigit() and ipaddress.ip_address(host).is_loopback


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def until_listening(host: str, port: int, patience: float = 120) -> None:
    deadline = time.monotonic() + patience
    while True:
        try:
            return socket.create_connection((host, port), timeout=5).close()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
