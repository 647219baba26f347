"""Run each step on every machine at once. Each does its own part of it. See README.md."""

import argparse
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from . import backfill, bucket, cluster, report, sampling
from .layout import Layout, Machine, sleep_until

STEPS = ("prepare", "found", "backfill", "ask", "start", "wipe", "restore", "collect", "stop", "report")

# What `prepare` leaves running.
SERVICES = {"samples": sampling.sample_machine, "status": sampling.sample_cluster, "listings": bucket.serve_listings}


def prepare(machine: Machine, layout_file: Path, chain_start: float) -> None:
    layout = machine.layout

    def serve(name: str) -> None:
        machine.spawn(
            name, [sys.executable, "-B", "-m", __package__, str(layout_file), name, "--host", machine.host], {}
        )

    serve("samples")
    match layout.role(machine.host):
        case "source":
            chain, address = machine.folder / "chain", f"{machine.bind}:{layout.port}"
            shutil.copytree(layout.chain, chain, ignore=shutil.ignore_patterns("oracle.bin"), dirs_exist_ok=True)
            options = ["--profile", chain / "profile.toml", "--dir", chain, "--start-time-ms", int(chain_start * 1000)]
            command = [machine.program("ledgerproof"), "corvid", "serve", "--listen", address, *map(str, options)]
            machine.spawn("source", command, {})
        case "bucket":
            bucket.start_minio(machine)
            if machine.host == layout.buckets[0]:
                serve("listings")
        case role:
            bucket.start_router(machine)
            if role == "client":
                serve("status")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("layout", type=Path)
    parser.add_argument("step", choices=[*STEPS, *SERVICES])
    parser.add_argument("--host", default="", help="this machine, as the layout names it")
    parser.add_argument("--at", type=float, default=time.time(), help="the Unix time at which the step begins")
    parser.add_argument("--skip", action="append", default=[], help="a zone or a host that `ask` leaves alone")
    parser.add_argument("--logs", type=Path, help="the folder that `collect` writes, and that `report` reads")
    options, for_harness = parser.parse_known_args()
    machine = Machine(layout := Layout.read(options.layout), options.host)
    is_node, is_client = machine.host in layout.names(), machine.host == layout.client
    match options.step:
        case "prepare":
            prepare(machine, options.layout, options.at)
        case "found" if is_client:
            cluster.found(machine)
        case "backfill":
            backfill.run(machine, options.at)
        case "ask" if is_client:
            command = cluster.harness(machine, [*for_harness, "--oracle", f"{layout.chain}/oracle.bin"], options.skip)
            sleep_until(options.at)
            sys.exit(subprocess.run(command, check=False).returncode)
        case "start" if is_node:
            if not (machine.folder / "cluster").exists():
                cluster.take_files(machine)
            sleep_until(options.at)
            cluster.start_node(machine)
        case "wipe" if is_node:
            cluster.wipe(machine)
        case "restore" if is_client:
            cluster.restore(machine)
        case "collect":
            sampling.collect(machine, options.logs)
        case "stop":
            for path in machine.folder.glob("*.pid"):
                machine.signal(path.stem, signal.SIGKILL)
                path.unlink()
        case "report":
            report.show(layout, options.logs)
        case step if step in SERVICES:
            SERVICES[step](machine)


main()
