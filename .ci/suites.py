"""Every check of the project. Test programs, their tests, scenarios and the console's tests are found by listing."""

import json
import math
import os
import shlex
import subprocess
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

from costs import cost_of, entry_for
from scheduler import LIMIT_S, Job, Suite

ROOT = Path(__file__).resolve().parent.parent
CONSOLE = ROOT / "crates/server/console"

BY_HAND = {
    "ignored/consensus/model/": "it takes many minutes",
    "ignored/ledgerproof/end_to_end/stored::making::store_for_later_versions": "it writes a new release's data",
}
"""The only ignored tests that CI does not run."""

OTHERS_DATA = {
    "RFC6962_VECTORS": "ignored/evidence/evidence/proofs::conformance_vectors",
    "ETHEREUM_DATA": "ignored/ethereum-rpc/rpc/recorded::",
}
"""Tests that need a folder which is not in the repository, by the variable that names it."""

FAULTS = ("disks::", "failover::", "promises::", "query_log_faults::", "recovery::", "zones::")
SLOWED = {
    "consensus/cluster": ("log.redb", ("",)),
    "store/store": ("/files", ("",)),
    "query-log/log": ("stream", ("",)),
    "ledgerproof/end_to_end": ("log.redb", FAULTS),
}
"""Programs that run again with slow syncs: a path that must be among those synced, and parts of their tests' names."""

NICELY = ("nice", "-n", "19")
"""Compilers have no deadlines, so they give way even to a node's background threads."""


@dataclass(frozen=True)
class Selection:
    """Names of jobs and tests, by how they begin."""

    wanted: Sequence[str]
    skipped: Sequence[str]

    def has(self, name: str) -> bool:
        return name.startswith(tuple(self.wanted or [""])) and not name.startswith(tuple(self.skipped))

    def reaches(self, suite: str) -> bool:
        return self.has(suite) or any(name.startswith(f"{suite}/") for name in self.wanted)


def output_of(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd=ROOT, timeout=LIMIT_S).stdout


def program_name(manifest: str, target: Mapping[str, Any]) -> str:
    """Such as query/sql for a test program, query/lib for a library's unit tests, and harness/bin-harness."""
    kind = target["kind"][0]
    own = {"test": target["name"], "lib": "lib"}.get(kind, f"{kind}-{target['name']}")
    return f"{Path(manifest).parent.name}/{own}"


class Checks:
    def __init__(self, cores: int, selection: Selection) -> None:
        self._cores, self._selection = cores, selection
        self._built: dict[str, str] = {}
        self._in_memory = {"TMPDIR": output_of(".ci/tmpdir").strip()}
        metadata = json.loads(output_of("cargo", "metadata", "--locked", "--no-deps", "--format-version=1"))
        self._target = Path(metadata["target_directory"])
        self._programs = {
            program_name(package["manifest_path"], target): Path(package["manifest_path"]).parent
            for package in metadata["packages"]
            for target in package["targets"]
            if target["test"]
        }
        self._binaries = {
            Path(package["manifest_path"]).parent: [it["name"] for it in package["targets"] if "bin" in it["kind"]]
            for package in metadata["packages"]
        }
        self.listed: list[str] = []
        """The name of each test that was found, wanted or not."""

    def build(self) -> Suite:
        """It builds on every core, and claims only half of a large machine, so that the first tests run meanwhile."""
        command = "cargo build --locked --quiet --keep-going --bins --tests --examples"
        words = [*NICELY, *command.split(), "--message-format=json-render-diagnostics"]
        job = Job("build", words, max(self._cores / 2, min(self._cores, 8)), math.inf, announce=self._announce)
        return Suite("build", frozenset(), lambda: [job])

    def _announce(self, line: str) -> list[str] | None:
        if not line.startswith('{"reason":'):
            return None
        message = json.loads(line)
        if not message.get("executable"):
            return []
        target, is_test = message["target"], message["profile"]["test"]
        name = f"program {program_name(message['manifest_path'], target) if is_test else target['name']}"
        self._built[name] = message["executable"]
        return [name]

    def _needs(self, program: str) -> frozenset[str]:
        """A test may start its crate's binaries, which Cargo can link later than the test."""
        return frozenset(f"program {name}" for name in [program, *self._binaries[self._programs[program]]])

    def install(self) -> Suite:
        return Suite("install", frozenset(), lambda: [Job("install", [".ci/install"], 0, math.inf)])

    def plain(self) -> Iterator[Suite]:
        """What `cargo test` runs."""
        for program in self._programs:
            yield Suite(program, self._needs(program), partial(self._tests, program, program))
        yield self._single("doc", shlex.split("cargo test --locked --quiet --doc"), ["build"])
        yield self._single("runner", ["python3", "-B", "-m", "unittest", "discover", ".ci"], [])

    def others(self) -> Iterator[Suite]:
        """What needs more than Rust and Python, or repeats tests with slow syncs."""
        for program in self._programs:
            name, needs = f"ignored/{program}", self._needs(program) | {"install"}
            yield Suite(name, needs, partial(self._tests, name, program, ["--ignored"]))
        for program in SLOWED:
            yield Suite(f"slow/{program}", self._needs(program), partial(self._slowed, program))
        yield from self._on_clusters()
        yield from self._lints()

    def _on_clusters(self) -> Iterator[Suite]:
        needs = ["install", "program ledgerproof", "program harness"]
        binary = {"LEDGERPROOF": str(self._target / "debug/ledgerproof")}
        for path in files(ROOT / "scenarios/short", "*"):
            run = self._scenario(path)
            # One scenario has the threads and limits of a larger machine.
            yield self._single(f"scenario/{path.stem}", run, needs, threads(8) if path.stem == "disks" else {})
            yield self._single(f"slow/scenario/{path.stem}", [".ci/slow-syncs", "log.redb", *run], needs)
        for path in files(ROOT / "scenarios/sick", "*"):
            yield self._single(f"scenario/sick/{path.stem}", self._scenario(path), needs)
        for path in files(ROOT / "checker", "test_*.py"):
            command = ["python3", "-m", "unittest", f"checker.{path.stem}"]
            yield self._single(f"checker/{path.stem}", command, needs, binary)
        for path in files(CONSOLE / "test", "*.test.js"):
            name = f"console/{path.name.removesuffix('.test.js')}"
            yield self._single(name, ["node", "--test", str(path)], needs, binary | self._in_memory, CONSOLE)

    def _scenario(self, path: Path) -> list[str]:
        return [str(self._target / "debug/harness"), "run", str(path.relative_to(ROOT))]

    def _lints(self) -> Iterator[Suite]:
        clippy = f"cargo clippy --locked --quiet --jobs {min(self._cores, 8)} --workspace --all-targets --target-dir"
        mypy = "mypy --cache-dir /dev/null --config-file benchmarks/peers/pyproject.toml --exclude test_"
        patches = 'for patch in mutations/*.patch; do git apply --check "$patch" || exit; done'
        yield self._single(
            "lint/clippy", [*NICELY, *clippy.split(), str(self._target / "lint"), "--", "-Dwarnings"], []
        )
        yield self._single("lint/rustfmt", shlex.split("cargo fmt --all --check"), [])
        yield self._single("lint/mutations", ["sh", "-c", patches], [])
        yield self._single("lint/ruff", shlex.split("ruff check --no-cache ."), ["install"])
        yield self._single("lint/ruff-format", shlex.split("ruff format --no-cache --check ."), ["install"])
        yield self._single("lint/mypy", shlex.split(f"{mypy} verifier checker benchmarks .ci"), ["install"])
        yield self._single("lint/console", shlex.split("npm run check"), ["install"], folder=CONSOLE)

    def _single(
        self,
        name: str,
        command: Sequence[str],
        needs: Sequence[str],
        variables: Mapping[str, str] | None = None,
        folder: Path = ROOT,
    ) -> Suite:
        cost = cost_of(name)
        job = Job(name, command, cost.cores, cost.seconds, threads(2) | dict(variables or {}), folder)
        return Suite(name, frozenset(needs), lambda: [job])

    def _list(self, suite: str, program: str, options: Sequence[str]) -> list[str]:
        def names(*options: str) -> list[str]:
            lines = output_of(self._built[f"program {program}"], "--list", "--format=terse", *options).splitlines()
            return [line.removesuffix(": test") for line in lines]

        ignored = names("--ignored")
        tests = ignored if options else [test for test in names() if test not in ignored]
        self.listed += [f"{suite}/{test}" for test in tests]
        return tests

    def _tests(self, suite: str, program: str, options: Sequence[str] = ()) -> list[Job]:
        return self._jobs(suite, program, self._list(suite, program, options), options)

    def _slowed(self, program: str) -> list[Job]:
        suite, (path, parts) = f"slow/{program}", SLOWED[program]
        tests = [test for test in self._list(suite, program, ()) if any(part in test for part in parts)]
        if absent := [part for part in parts if not any(part in test for test in tests)]:
            raise LookupError(f"no test's name has {absent}")
        slowly = [str(ROOT / ".ci/slow-syncs"), path]
        return [
            replace(job, command=[*slowly, *job.command], variables={**job.variables, **self._in_memory})
            for job in self._jobs(suite, program, tests, ())
        ]

    def _jobs(self, suite: str, program: str, tests: Sequence[str], options: Sequence[str]) -> list[Job]:
        """The tests that share an entry in the table of costs are one job, unless that has each run by itself."""
        groups = defaultdict(list)
        for test in tests:
            if self._selection.has(name := f"{suite}/{test}"):
                groups[max(suite, entry_for(name), key=len) if cost_of(name).tests_at_once else name].append(test)
        return [self._job(name, program, group, options) for name, group in groups.items()]

    def _job(self, name: str, program: str, tests: Sequence[str], options: Sequence[str]) -> Job:
        """On a machine with fewer cores than the job should have, fewer of its tests run at once."""
        cost, folder = cost_of(name), self._programs[program]
        share = min(1, self._cores / cost.cores)
        at_once = max(1, round(cost.tests_at_once * share))
        variables = threads(2 if folder.name == "ledgerproof" else max(2, round(cost.cores * share)))
        variables["CARGO_MANIFEST_DIR"] = str(folder)
        # Direct writes, reads that may not wait and cuts of power are put to the test only by a real disk.
        if folder.name not in ("store", "archive") and not program.endswith(("/lib", "/power_loss")):
            variables |= self._in_memory
        command = [self._built[f"program {program}"], "--quiet", f"--test-threads={at_once}", *options, "--exact"]
        passed = rf"test result: ok\. {len(tests)} passed"
        return Job(name, [*command, *tests], cost.cores, cost.seconds, variables, folder, passed)


def threads(count: int) -> dict[str, str]:
    """Each test and each node would otherwise start threads for every core of the machine."""
    return dict.fromkeys(["LEDGERPROOF_CORES", "RAYON_NUM_THREADS", "TOKIO_WORKER_THREADS"], str(count))


def files(folder: Path, pattern: str) -> list[Path]:
    if found := sorted(folder.glob(pattern)):
        return found
    raise FileNotFoundError(folder / pattern)


def left_out() -> dict[str, str]:
    """The ignored tests that this machine does not run, by how their names begin, with the reasons."""
    absent = (variable for variable in OTHERS_DATA if not os.path.isdir(os.environ.get(variable, "")))
    return BY_HAND | {OTHERS_DATA[variable]: f"{variable} names no folder" for variable in absent}
