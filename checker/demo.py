"""Starts a `ledgerproof demo`, for the checker's own tests and the benchmarks."""

import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

START_S = 120.0


@contextmanager
def demo(binary: Path, folder: Path, profile: Path, nodes: int) -> Iterator[Path]:
    """Gives the path of cluster.json."""
    cluster_file = folder / "demo" / "cluster.json"
    command = ["demo", "--dir=demo", f"--profile={profile.resolve()}", "--port=0", f"--nodes={nodes}"]
    with ExitStack() as stack:
        log = stack.enter_context((folder / "demo.log").open("wb"))
        # With its own home, it does not become the demo that the user's commands default to.
        environment = os.environ | {"HOME": str(folder)}
        process = stack.enter_context(
            subprocess.Popen([binary.resolve(), *command], cwd=folder, env=environment, stdout=log, stderr=log)
        )
        stack.callback(process.terminate)
        deadline = time.monotonic() + START_S
        while not cluster_file.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise TimeoutError(f"the demo did not start: see {log.name}")
            time.sleep(0.1)
        yield cluster_file
