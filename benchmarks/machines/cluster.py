"""Founds or restores the cluster from the client's machine, and starts its nodes."""

import io
import json
import os
import shutil
import signal
import ssl
import subprocess
import tarfile
import urllib.request
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import bucket
from .layout import Machine

# The report reads from these how long each stage of a range takes.
LOG_FILTER = "info,ingest::backfill=debug,store::publish=debug,holdings_index::sums=debug"


def found(client: Machine) -> None:
    chain = Path(client.layout.chain)
    identity = json.loads((chain / "chain.json").read_text())
    registries = ["--funds", chain / "funds.csv", "--tokens", chain / "tokens.csv", "--abi", *chain.glob("abis/*.json")]
    keys = ["--chain-id", identity["chain_id"], "--chain-key", identity["chain_key"]]
    bucket.request(client.layout, client.layout.buckets[0], "PUT", "setup")
    _write_and_hand_out(client, ["init", *keys, *registries])


def restore(client: Machine) -> None:
    key = client.folder / "wrapping.key"
    shutil.copy(client.folder / "cluster/wrapping.key", key)
    shutil.rmtree(client.folder / "cluster")
    _write_and_hand_out(client, ["restore", "--wrapping-key", key, "--accept-missing-blocks"])


def _write_and_hand_out(client: Machine, arguments: Sequence[object]) -> None:
    """Each node's files reach it through the bucket, with what a client needs."""
    layout, folder = client.layout, client.folder / "cluster"
    command = [client.program("ledgerproof"), *map(str, arguments), "--dir", str(folder), "--archive", bucket.ARCHIVE]
    command += [word for url in layout.source_urls() for word in ("--source", url)]
    for host, name in layout.names().items():
        roles = "ledger+query" if host in layout.members else "worker+store+query"
        command += ["--node", f"{name}={host}:{layout.port + 1},zone={layout.zone(host)},roles={roles}"]
    subprocess.run(command, env=os.environ | bucket.variables(client), check=True)

    def hand_out(name: str) -> None:
        packed = io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w") as archive:
            for file in (name, f"{name}.toml", f"{name}.keys", "ca.pem", "cluster.json"):
                if (folder / file).exists():
                    archive.add(folder / file, file)
        bucket.request(layout, layout.buckets[0], "PUT", f"setup/{name}", packed.getvalue())

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(hand_out, layout.names().values()))


def wipe(machine: Machine) -> None:
    machine.signal("node", signal.SIGKILL)
    shutil.rmtree(machine.folder / "cluster", ignore_errors=True)


def take_files(machine: Machine) -> None:
    layout = machine.layout
    packed = bucket.request(layout, layout.buckets[0], "GET", f"setup/{layout.names()[machine.host]}")
    with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
        archive.extractall(machine.folder / "cluster", filter="tar")


def start_node(machine: Machine) -> None:
    config = machine.folder / f"cluster/{machine.layout.names()[machine.host]}.toml"
    command = [machine.program("ledgerproof"), "node", "--config", str(config)]
    machine.spawn("node", command, bucket.variables(machine) | {"RUST_LOG": LOG_FILTER})


def token(machine: Machine) -> str:
    return str(json.loads((machine.folder / "cluster/cluster.json").read_text())["token"])


def status(machine: Machine, host: str) -> dict[str, Any]:
    """As the node on that host gives it."""
    trust = ssl.create_default_context(cafile=machine.folder / "cluster/ca.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    headers = {"Authorization": f"Bearer {token(machine)}"}
    with opener.open(
        urllib.request.Request(f"{machine.layout.url(host)}/v1/status", None, headers), timeout=3
    ) as reply:
        return dict(json.load(reply))


def harness(client: Machine, arguments: Sequence[str], without: Sequence[str] = ()) -> list[str]:
    """The command that runs it against every node but those of the zones or hosts in `without`."""
    layout = client.layout
    urls = [layout.url(host) for host in layout.nodes if not {host, layout.zone(host)} & set(without)]
    access = ["--url", ",".join(urls), "--token", token(client), "--ca", str(client.folder / "cluster/ca.pem")]
    return [client.program("harness"), *arguments, *access]
