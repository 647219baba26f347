"""The main job with the brief's faults. Each machine does its own part, by the clock."""

import json
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from . import cluster
from .layout import Machine, sleep_until

# Seconds from the start, and for how long.
PAUSE, PAUSE_LENGTH = 30, 20
FORK = 55
LEADER_KILLED, LEADER_AWAY = 70, 10

# Of the nodes, the last so many are paused.
PAUSED_SHARE = 1 / 16


def run(machine: Machine, start: float) -> None:
    layout = machine.layout
    match layout.role(machine.host):
        case "client":
            _judge(machine, start)
        case "source":
            sleep_until(start + FORK)
            url = f"http://{machine.host}:{layout.port}/control/fork"
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, b'{"depth": 30}').close()
        case "member":
            _start(machine, start)
            sleep_until(start + LEADER_KILLED)
            if cluster.status(machine, machine.host)["leader"] == layout.names()[machine.host]:
                machine.signal("node", signal.SIGKILL)
                print("the leader was killed")
                time.sleep(LEADER_AWAY)
                cluster.start_node(machine)
        case "node":
            _start(machine, start)
            if machine.host in layout.nodes[-max(1, int(len(layout.nodes) * PAUSED_SHARE)) :]:
                for moment, number in (PAUSE, signal.SIGSTOP), (PAUSE + PAUSE_LENGTH, signal.SIGCONT):
                    sleep_until(start + moment)
                    machine.signal("node", number)


def _start(machine: Machine, start: float) -> None:
    cluster.take_files(machine)
    sleep_until(start)
    cluster.start_node(machine)


def _judge(client: Machine, start: float) -> None:
    """Times the backfill, while every source withholds an event of history's last tenth."""
    chain = Path(client.layout.chain)
    block = json.loads((chain / "chain.json").read_text())["history_blocks"] * 9 // 10
    gap = ["gap", "--block", str(block), "--source", ",".join(client.layout.source_urls())]
    (client.folder / "start.txt").write_text(str(start))
    client.spawn("gap", cluster.harness(client, gap), {})
    sleep_until(start)
    subprocess.run(cluster.harness(client, ["backfill", "--oracle", str(chain / "oracle.bin")]), check=True)
