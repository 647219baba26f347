#!/usr/bin/env python3
"""Counts a live tip's requests to a bucket that is 30 ms away. Then times a restore with no source.

Usage: restore.py BINARY PORT EVENTS

The restored stores keep nothing, so each question is answered from the bucket.
"""

import contextlib
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from typing import Any

from measure import REQUESTS, bucket, call, start, summary, until

COUNTED_SECONDS = 64
WALLETS = "SELECT recipient FROM transfers WHERE block < 2000 GROUP BY 1 HAVING count(*) = 1 ORDER BY 1 LIMIT 50"
TOTALS = "SELECT count(*), max(recipient) FROM transfers"


def ask(cluster: dict[str, Any], path: str, body: object = None) -> dict[str, Any]:
    return call(f"{cluster['nodes'][0]['http']}/v1/{path}", body, Authorization=f"Bearer {cluster['token']}")[0]


def main(stack: contextlib.ExitStack, binary: str, port: int, events: int) -> None:
    folder = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
    profile = folder / "profile.toml"
    profile.write_text(
        f"history_blocks = {events // 244}\nhistory_events = {events}\nblock_time_ms = 250\ntip_events = [1000, 1500]\n"
    )
    environment = {"HOME": str(folder)} | bucket(stack, folder, port, 0.03)
    archive = "--archive=s3://books/demo"
    demo = [binary, "demo", f"--dir={folder}/old", f"--profile={profile}", "--nodes=3", f"--port={port}", archive]
    start(stack, demo, environment)
    old: Any = until(lambda: json.loads((folder / "old/cluster.json").read_text()))
    until(lambda: (ask(old, "watermark")["block"] or 0) > events // 244)
    before = REQUESTS.copy()
    time.sleep(COUNTED_SECONDS)
    print("an hour:", {kind: count * 3600 // COUNTED_SECONDS for kind, count in sorted((REQUESTS - before).items())})

    at = ask(old, "watermark")["block"]
    paths = [f"holdings?wallet={wallet}&at={at}" for (wallet,) in ask(old, "sql", {"sql": WALLETS})["rows"]]
    holdings, totals = (
        [ask(old, path)["holdings"] for path in paths],
        ask(old, "sql", {"sql": TOTALS, "at": at})["rows"],
    )
    last = ask(old, "watermark")["block"]
    until(lambda: ask(old, "watermark")["block"] > last)
    shown = ask(old, "watermark")
    for node in old["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)
    for node in old["nodes"]:
        shutil.rmtree(node["dir"], ignore_errors=True)

    no_source = stack.enter_context(socket.socket())
    no_source.bind(("127.0.0.1", port + 29))
    restore = [binary, "restore", archive, f"--wrapping-key={folder}/old/wrapping.key", f"--dir={folder}/new"]
    restore += [f"--source=http://127.0.0.1:{port + 29}"]
    restore += [f"--node=r{nth}=127.0.0.1:{port + 30 + 3 * nth}" for nth in range(3)]
    began = time.monotonic()
    subprocess.run(restore, env=os.environ | environment, check=True, stdout=subprocess.DEVNULL)
    new = json.loads((folder / "new/cluster.json").read_text())
    for node in new["nodes"]:
        config = folder / f"new/{node['name']}.toml"
        config.write_text("cache_mib = 0\n" + config.read_text())
        start(stack, node["command"], environment)
    first: Any = until(lambda: ask(new, "watermark"))
    assert (first["block"], first["root"]) == (shown["block"], shown["root"])
    print(f"the same W and root after {time.monotonic() - began:.1f} s")
    times = []
    for path, expected in zip(paths, holdings, strict=True):
        began = time.monotonic()
        assert ask(new, path)["holdings"] == expected
        times.append(time.monotonic() - began)
    began = time.monotonic()
    assert ask(new, "sql", {"sql": TOTALS, "at": at})["rows"] == totals
    print(f"a cold wallet: {summary(times)}; all transfers: {time.monotonic() - began:.1f} s")


with contextlib.ExitStack() as resources:
    main(resources, sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
