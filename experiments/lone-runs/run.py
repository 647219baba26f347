"""One backfill on twelve local nodes in three zones beside MinIO, in one line of seconds and bytes an event.

    run.py HARNESS BINARY CHAIN FAULT [SWITCH=VALUE ...]

BINARY is built with switches.patch. CHAIN is a folder with a profile.toml, and keeps the oracle and the logs. FAULT is
none, pause (20 s), freeze, destroy or zone, and strikes once 55% of history is stored, or the share in FAULT_AT. It
takes the ports from LEDGERPROOF_PORTS, and MinIO from MINIO_BIN. See journal/lone-runs.md.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from pathlib import Path

NODES, MEMBERS, LIMIT_S = 12, 3, 150
SMALL = {"LP_RUN_MIB": "16", "LP_SHARD_MIB": "4", "LP_ACCOUNT_MIB": "12"}

harness, binary, chain, fault, *switches = sys.argv[1:]
port = int(os.environ["LEDGERPROOF_PORTS"].split("-")[0])
folder = Path(tempfile.mkdtemp())
events = tomllib.loads(Path(chain, "profile.toml").read_text())["history_events"]
environment = os.environ | SMALL | dict(it.split("=", 1) for it in switches)
environment |= dict.fromkeys(["LEDGERPROOF_CORES", "TOKIO_WORKER_THREADS", "RAYON_NUM_THREADS"], "2")
environment |= dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "benchmark")
environment |= dict.fromkeys(["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"], "benchmark")
environment |= {"AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}", "AWS_ALLOW_HTTP": "true"}
environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "LP_BYTES": str(folder / "bytes")}
started: list[subprocess.Popen[bytes]] = []


def start(name: str, command: list[str]) -> subprocess.Popen[bytes]:
    with open(folder / f"{name}.log", "wb") as log:
        started.append(subprocess.Popen(command, env=environment, stdout=log, stderr=log))
    return started[-1]


def get(url: str, token: str) -> str:
    request = urllib.request.Request(url, None, {"Authorization": f"Bearer {token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as reply:
        return str(reply.read().decode())


def strike(url: str, token: str, victims: list[subprocess.Popen[bytes]]) -> None:
    stored = 0
    while stored < float(environment.get("FAULT_AT", "0.55")) * events:
        time.sleep(0.1)
        try:
            stored = json.loads(get(f"{url}/v1/status", token))["stored_events"]
        except OSError:
            continue
    for victim in victims:
        victim.send_signal(signal.SIGKILL if fault == "destroy" else signal.SIGSTOP)
    if fault == "pause":
        time.sleep(20)
        for victim in victims:
            victim.send_signal(signal.SIGCONT)


def watch(url: str, token: str) -> None:
    began = time.time()
    with open(folder / "timeline.log", "w", buffering=1) as log:
        while True:
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                status = json.loads(get(f"{url}/v1/status", token))
                figures = [status[it] for it in ("stored_events", "unindexed_events", "index_backlog")]
                leases = dict(Counter(it["task"] for it in status["leases"]))
                print(f"{time.time() - began:.1f}", *figures, leases, file=log)


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / 100


def measure() -> str:
    place = ["--profile", f"{chain}/profile.toml", "--dir", chain]
    if not Path(chain, "oracle.bin").exists():
        subprocess.run([harness, "oracle", *place, "--marks=1", "--wallets=0", f"--out={chain}/oracle.bin"], check=True)
    about = json.loads(subprocess.check_output([binary, "corvid", "describe", *place]))
    for made in ("objects/books", "bytes"):
        (folder / made).mkdir(parents=True)
    addresses = [f"--address=127.0.0.1:{port}", f"--console-address=127.0.0.1:{port + 1}"]
    minio = start("minio", [os.environ["MINIO_BIN"], "server", str(folder / "objects"), *addresses])
    now = f"--start-time-ms={int(time.time() * 1000)}"
    start("corvid", [binary, "corvid", "serve", *place, f"--listen=127.0.0.1:{port + 2}", now])
    time.sleep(3)
    init = [binary, "init", f"--dir={folder}/cluster", "--archive=s3://books/run", f"--funds={about['funds_csv']}"]
    init += [f"--chain-id={about['chain_id']}", f"--chain-key={about['chain_key']}"]
    init += [f"--source=http://127.0.0.1:{port + 2}", *(f"--abi={it}" for it in about["abis"])]
    for nth in range(NODES):
        roles = "worker+store+query" + "+ledger" * (nth < MEMBERS)
        init.append(f"--node=n{nth + 1}=127.0.0.1:{port + 10 + 4 * nth},zone=z{nth % 3},roles={roles},workers=1")
    subprocess.run(init, env=environment, check=True, capture_output=True)
    manifest = json.loads((folder / "cluster/cluster.json").read_text())
    nodes, token = [start(it["name"], it["command"]) for it in manifest["nodes"]], manifest["token"]
    struck = {"none": [], "zone": range(2, NODES, 3)}.get(fault, [7])
    urls = [it["http"] for nth, it in enumerate(manifest["nodes"]) if nth not in struck]
    threading.Thread(target=strike, args=(urls[0], token, [nodes[nth] for nth in struck]), daemon=True).start()
    threading.Thread(target=watch, args=(urls[0], token), daemon=True).start()
    access = [f"--url={','.join(urls)}", f"--token={token}", f"--oracle={chain}/oracle.bin"]
    try:
        start("harness", [harness, "backfill", *access]).wait(LIMIT_S)
    except subprocess.TimeoutExpired:
        (folder / "status.log").write_text(get(f"{urls[0]}/v1/status", token))
    report = (folder / "harness.log").read_text()
    seconds = " ".join(re.findall(r"(?:history|holdings|owed) after ([\d.]+)", report))
    counts: Counter[str] = Counter()
    for file in (folder / "bytes").glob("*[0-9]"):
        counts.update({name: int(count) for name, count in map(str.split, file.read_text().splitlines())})
    (folder / "bytes.log").write_text("".join(f"{name} {count / events:.2f}\n" for name, count in counts.most_common()))
    between = sum(count for name, count in counts.items() if not name.startswith("of-")) / events
    to_bucket = sum(count for name, count in counts.items() if name.startswith("of-bucket")) / events
    verdict = "right" if "every answer is right" in report else "NOT FINISHED"
    sent = f"between nodes {between:.0f}, to the bucket {to_bucket:.0f}"
    cpu = f"CPU {sum(map(cpu_seconds, nodes)):.0f} + {cpu_seconds(minio):.0f} s"
    return f"W, holdings, nothing owed: {seconds} s, {verdict}; {sent}; {cpu}"


try:
    print(Path(chain).name, fault, *switches, measure(), flush=True)
finally:
    for process in started:
        process.kill()
        process.wait()
    logs = Path(chain, "-".join([fault, *switches]))
    logs.mkdir(exist_ok=True)
    for log in folder.glob("*.log"):
        shutil.copy(log, logs)
    shutil.rmtree(folder)
