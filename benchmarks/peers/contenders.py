"""One backfill by each contender, from an empty store, timed with its start-up."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from rig import (
    RPC_URL,
    SOURCE_ADDRESS,
    BenchmarkError,
    Command,
    Cost,
    Rig,
    Run,
    folder_bytes,
    output,
    request,
    running,
    wait_until,
)

HERE = Path(__file__).resolve().parent
CRYO_PACKAGES = ["cryo==0.3.2", "pyarrow"]
CLICKHOUSE_PACKAGES = ["chdb==4.6.0"]
# Keeping freed memory spares cryo a quarter of its time in the kernel.
CRYO_MALLOC = "GLIBC_TUNABLES=glibc.malloc.trim_threshold=4294967295:glibc.malloc.mmap_threshold=33554432"
POSTGRES_SETTINGS = ["listen_addresses=127.0.0.1", "unix_socket_directories=", "shared_buffers=2GB"]


def install_python(folder: Path, packages: list[str]) -> None:
    output([sys.executable, "-m", "venv", folder])
    output([folder / "bin/pip", "install", "--quiet", "--disable-pip-version-check", *packages])


def install_envio(work: Path) -> None:
    shutil.copytree(HERE / "envio", work / "envio", dirs_exist_ok=True)
    quietly = ["--ignore-scripts", "--no-audit", "--no-fund", "--no-update-notifier"]
    output(["npm", "install", "--prefix", work / "envio", *quietly])


def ledgerproof(rig: Rig, store: Path) -> Run:
    """Until W covers history, every file has three copies, every fund's holdings are right and no work is owed."""
    init: Command = [rig.binaries / "ledgerproof", "init", "--dir", store, "--source", f"http://{SOURCE_ADDRESS}"]
    init = [*init, "--chain-id", str(rig.chain["chain_id"]), "--chain-key", rig.chain["chain_key"]]
    nodes = [f"--node=n{node}=127.0.0.1:{7400 + 10 * node}" for node in (1, 2, 3)]
    output([*init, *nodes, "--funds", rig.chain["funds_csv"], "--abi", *rig.chain["abis"]])
    cluster = json.loads((store / "cluster.json").read_text())
    urls, token = [node["http"] for node in cluster["nodes"]], cluster["token"]
    judge: Command = [rig.binaries / "harness", "backfill", "--url", ",".join(urls), "--token", token]

    def status(field: str) -> int:
        return int(json.loads(request(f"{urls[0]}/v1/status", headers={"Authorization": f"Bearer {token}"}))[field])

    with ExitStack() as processes:
        stopwatch = rig.stopwatch()
        for node in cluster["nodes"]:
            processes.enter_context(running(rig.pinned(node["command"]), store / f"{node['name']}.log"))
        with subprocess.Popen([*judge, "--oracle", rig.oracle], stdout=subprocess.PIPE) as harness:
            assert harness.stdout is not None
            # This line comes when the holdings are right and no work is left. It then checks the totals of the tables.
            if not any(line.startswith(b"nothing owed") for line in harness.stdout):
                raise BenchmarkError("the harness never said that the backfill had finished")
            cost = stopwatch.read(bystander_pid=harness.pid)
            harness.communicate()
        if harness.returncode != 0:
            raise BenchmarkError("LedgerProof's answers did not pass the harness")
        return Run(cost, status("stored_events"), status("stored_bytes"))


def cryo(rig: Rig, store: Path, dataset: str, request_blocks: int, chunk_blocks: int, chunks_at_once: int) -> Run:
    job = [rig.work / "cryo/bin/python", HERE / "cryo_job.py"]
    options = {
        "rpc": RPC_URL,
        "blocks": [f"0:{rig.blocks}"],
        "output_dir": str(store),
        "inner_request_size": request_blocks,
        "chunk_size": chunk_blocks,
        "max_concurrent_chunks": chunks_at_once,
    }
    stopwatch = rig.stopwatch()
    output(rig.pinned(["env", CRYO_MALLOC, *job, "extract", dataset, json.dumps(options)]))
    return Run(stopwatch.read(), int(output([*job, "count", store])), folder_bytes(store, "*.parquet"))


def clickhouse(rig: Rig, store: Path, kind: str) -> Run:
    """Only the insert is timed, from a table in memory that cryo's files fill."""
    cryo(rig, store / "logs", "logs", request_blocks=32, chunk_blocks=512, chunks_at_once=12)
    job = [rig.work / "clickhouse/bin/python", HERE / "clickhouse_job.py"]
    found = json.loads(output(rig.pinned([*job, store / "logs", store / "data", kind])))
    return Run(Cost(found["seconds"], found["cpu_seconds"], 0), found["rows"], found["bytes"], found["note"])


def envio(rig: Rig, store: Path, request_blocks: int, batch_events: int) -> Run:
    """PostgreSQL shares Envio's cores and counts in its CPU time. It is running before the clock starts."""
    environment = os.environ | {
        "RPC_URL": RPC_URL,
        "CHAIN_ID": str(rig.chain["chain_id"]),
        "LAST_BLOCK": str(rig.blocks - 1),
        "REQUEST_BLOCKS": str(request_blocks),
        "BATCH_EVENTS": str(batch_events),
        "ENVIO_HASURA": "false",
        "ENVIO_TUI": "false",
        "ENVIO_PG_HOST": "127.0.0.1",
        "ENVIO_PG_PORT": "5432",
        "ENVIO_PG_USER": "postgres",
        "ENVIO_PG_DATABASE": "postgres",
        "LOG_LEVEL": "warn",
        "DO_NOT_TRACK": "1",
        "NODE_OPTIONS": "--max-old-space-size=16384 --max-semi-space-size=128",
    }
    project, connection = rig.work / "envio", ["--host=127.0.0.1", "--username=postgres"]

    def command(name: str) -> None:
        line = rig.pinned([project / "node_modules/.bin/envio", name])
        ended = subprocess.run(line, check=False, cwd=project, env=environment, stdout=subprocess.PIPE, text=True)
        if ended.returncode != 0:
            raise BenchmarkError(f"envio {name} failed:\n{ended.stdout}")

    def number(query: str) -> int:
        return int(output(["psql", *connection, "--no-psqlrc", "--tuples-only", "--command", query]))

    command("codegen")
    output(["initdb", "--auth=trust", "--username=postgres", "--locale=C", "--no-sync", store / "pg"])
    server = rig.pinned(["postgres", "-D", store / "pg", *(f"--{setting}" for setting in POSTGRES_SETTINGS)])
    with running(server, store / "postgres.log"):
        wait_until("PostgreSQL", lambda: subprocess.call(["pg_isready", "--quiet", *connection]) == 0)
        stopwatch = rig.stopwatch()
        command("start")
        cost = stopwatch.read()
        rows = number('select count(*) from "Transfer"')
        return Run(cost, rows, number("""select pg_total_relation_size('"Transfer"')"""))
