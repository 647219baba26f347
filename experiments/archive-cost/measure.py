#!/usr/bin/env python3
"""What the archive costs: the lag from a checkpoint to W, and the time of an admin's change.

Usage: measure.py BINARY PORT folder|DELAY_MS

With a delay, the archive is a bucket of the `minio` on PATH, and each reply of that comes so much later.
"""

import collections
import contextlib
import json
import os
import pathlib
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from typing import Any

PROFILE = "history_blocks = 640\nhistory_events = 20000\nblock_time_ms = 20\ntip_events = [2, 10]\nfork_rate = 0.0\n"
CHECKPOINTS, CHANGES = 20, 50
KEYS = {"AWS_ACCESS_KEY_ID": "ledgerproof", "AWS_SECRET_ACCESS_KEY": "only-for-tests", "AWS_ALLOW_HTTP": "true"}
REQUESTS: collections.Counter[str] = collections.Counter()
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url: str, body: object = None, method: str | None = None, **headers: str) -> tuple[Any, Any]:
    headers = {name.replace("_", "-"): value for name, value in headers.items()} | {"Content-Type": "application/json"}
    with OPENER.open(urllib.request.Request(url, body and json.dumps(body).encode(), headers, method=method)) as reply:
        return json.loads(reply.read() or "null"), reply.headers


def until(probe: Callable[[], object]) -> object:
    while True:
        with contextlib.suppress(OSError):
            if found := probe():
                return found
        time.sleep(0.002)


def pump(source: socket.socket, sink: socket.socket, delay: float) -> None:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 20):
            if request := re.match(rb"(GET|PUT|DELETE) /books(?:/demo/([\w-]+))?", piece):
                REQUESTS[b" ".join(request.groups(b"list")).decode()] += 1
            # A reply's later pieces follow its first at once.
            time.sleep(delay if piece.startswith(b"HTTP/") else 0)
            sink.sendall(piece)
        sink.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, port: int, delay: float) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for way in (client, server, 0), (server, client, delay):
            threading.Thread(target=pump, args=way, daemon=True).start()


def start(stack: contextlib.ExitStack, command: list[Any], environment: dict[str, str]) -> None:
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    stack.callback(stack.enter_context(subprocess.Popen(command, env=os.environ | environment, **quiet)).terminate)


def bucket(stack: contextlib.ExitStack, folder: pathlib.Path, port: int, delay: float) -> dict[str, str]:
    """Starts MinIO behind a relay, and returns the variables that lead there."""
    (folder / "minio/books").mkdir(parents=True)
    settings = {f"MINIO_{feature}": "off" for feature in ("UPDATE", "BROWSER", "CALLHOME_ENABLE")}
    settings["HOME"] = str(folder)
    settings |= {"MINIO_ROOT_USER": KEYS["AWS_ACCESS_KEY_ID"], "MINIO_ROOT_PASSWORD": KEYS["AWS_SECRET_ACCESS_KEY"]}
    start(stack, ["minio", "server", folder / "minio", f"--address=127.0.0.1:{port + 20}"], settings)
    until(lambda: call(f"http://127.0.0.1:{port + 20}/minio/health/cluster"))
    listener = socket.create_server(("127.0.0.1", port + 21))
    threading.Thread(target=relay, args=(listener, port + 20, delay), daemon=True).start()
    return KEYS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port + 21}"}


def summary(seconds: list[float]) -> str:
    tenths = statistics.quantiles(seconds, n=10)
    return f"median {tenths[4] * 1000:.0f} ms, p90 {tenths[8] * 1000:.0f}, worst {max(seconds) * 1000:.0f}"


def main(stack: contextlib.ExitStack, binary: str, port: int, kind: str) -> None:
    folder = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
    (folder / "profile.toml").write_text(PROFILE)
    demo = [binary, "demo", f"--dir={folder}/demo", f"--profile={folder}/profile.toml", "--nodes=5", f"--port={port}"]
    environment = {"HOME": str(folder)}
    if kind != "folder":
        environment |= bucket(stack, folder, port, int(kind) / 1000)
        demo.append("--archive=s3://books/demo")
    start(stack, demo, environment)
    cluster = until(lambda: json.loads((folder / "demo/cluster.json").read_text()))
    node, token = cluster["nodes"][0]["http"], {"Authorization": f"Bearer {cluster['token']}"}

    def settled() -> int:
        request = {"jsonrpc": "2.0", "id": 1, "method": "eth_getBlockByNumber", "params": ["finalized", False]}
        return int(call(cluster["corvid"] + "/rpc", request)[0]["result"]["number"], 16)

    def watermark() -> int:
        return call(node + "/v1/watermark", **token)[0]["block"] or 0

    until(lambda: watermark() >= settled())
    time.sleep(5)
    lags, changes = [], []
    for _ in range(CHECKPOINTS):
        last = settled()
        until(lambda last=last: settled() > last)
        published = time.monotonic()
        until(lambda last=last: watermark() > last)
        lags.append(time.monotonic() - published)
    for nth in range(CHANGES):
        revision = call(node + "/v1/me", **token)[1]["Ledger-Revision"]
        began = time.monotonic()
        call(f"{node}/v1/users/u{nth}", {"role": "analyst"}, "PUT", Ledger_Revision=revision, **token)
        changes.append(time.monotonic() - began)
    print(f"{kind}: lag {summary(lags)}; change {summary(changes)}")


if __name__ == "__main__":
    with contextlib.ExitStack() as resources:
        main(resources, sys.argv[1], int(sys.argv[2]), sys.argv[3])
