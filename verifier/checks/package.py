"""A package: a folder whose signed manifest lists every other file in it."""

import csv
import hashlib
import sys
from collections import Counter
from pathlib import Path

from .basics import Json, Rejected, raw, require, sha256
from .document import Keys, read, verify

MANIFEST = "manifest.json"
FILE_MANAGERS_FILES = ".DS_Store", "Thumbs.db", "desktop.ini", ".directory"
VERSIONS = "funds_version", "tokens_version", "decoder_version"


def terms(document: Json, versions: Json) -> list[object]:
    return [document["bound"]["block_hash"], document["log"], *map(versions.get, VERSIONS)]


def first_block(document: Json) -> int | None:
    """Where a statement or a reconciliation of transactions starts."""
    (answer,) = document["report"]["answer"].values()
    first: int | None = answer.get("terms", answer).get("from_block")
    return first


def has_same_edges(document: Json, manifest: Json) -> bool:
    package, matched = manifest["package"], document["report"]["answer"].get("transactions")
    if "from_block" not in package:
        return True
    if matched:
        after = document["opening"].get("cut_off_ms") if "opening" in document else matched["terms"].get("after_ms")
        if after != package.get("after_ms") or document["bound"].get("cut_off_ms") != manifest["bound"].get(
            "cut_off_ms"
        ):
            return False
    return first_block(document) in (None, package["from_block"])


def unchecked_starts(package: Json, certificates: list[Json]) -> list[str]:
    """A warning for each included certificate whose start the manifest cannot vouch for."""
    entries = [entry for entry in package["files"] if is_certificate(entry)]
    return [
        f"{entry['name']!a} starts at block {first}, and may be of another period: "
        "the manifest does not say where its own starts"
        for entry, certificate in zip(entries, certificates, strict=True)
        if "from_block" not in package and "fund" not in entry and entry["name"].startswith("included")
        if (first := first_block(certificate)) is not None
    ]


def is_certificate(entry: Json) -> bool:
    return "fund" in entry or Path(entry["name"]).suffix == ".json"


def verify_listed(name: Path, entry: Json, manifest: Json, keys: Keys) -> list[Json]:
    """The file, if it is a certificate."""
    changed = "it is not the file that the manifest lists"
    if not is_certificate(entry):
        with name.open("rb") as other:
            require(hashlib.file_digest(other, "sha256").digest() == raw(entry["sha256"]), changed)
        return []
    file = read(name)
    require(sha256(file) == raw(entry["sha256"]), changed)
    document = verify(file, keys)
    require("report" in document, "it is not a certificate")
    is_of_period = terms(document, document["report"]) == terms(manifest, manifest["package"])
    require(
        is_of_period and has_same_edges(document, manifest), "it is not of the period's blocks, dates, versions and log"
    )
    funds = [fund["name"] for fund in document["report"]["funds"]]
    require("fund" not in entry or funds == [entry["fund"]], "it is not of the fund that the manifest says")
    return [document]


def names_in(folder: Path) -> set[str]:
    """All but the files that a file manager leaves."""
    names = {name.name for name in folder.iterdir()}
    usual = {*FILE_MANAGERS_FILES, *(f"._{name}" for name in names)}
    left = {name for name in names & usual if (folder / name).is_file()}
    if left:
        print(f"not checked: a file manager's files, such as {min(left)!a}: {len(left)}", file=sys.stderr)
    return names - left


def verify_package(folder: Path, keys: Keys) -> list[Json]:
    """The manifest, and then the certificates."""
    names = names_in(folder)
    require(MANIFEST in names, f"the file {MANIFEST!r} is missing")
    manifest = verify(read(folder / MANIFEST), keys)
    require("package" in manifest, f"{MANIFEST} is not a manifest")
    entries = manifest["package"]["files"]
    listed = {MANIFEST, *(entry["name"] for entry in entries)}
    for wrong, why in (listed - names, "is missing"), (names - listed, "is not in the manifest"):
        require(not wrong, f"the file {min(wrong, default='')!a} {why}")
    documents = [manifest]
    for entry in entries:
        try:
            documents += verify_listed(folder / entry["name"], entry, manifest, keys)
        except Rejected as reason:
            raise Rejected(f"{entry['name']}: {reason}") from reason
    return documents


def warnings_of_breaks(folder: Path) -> str:
    """How many are not cleared, and what the cluster warns of, in a folder that has been checked."""
    table, warnings, lines = folder / "breaks.csv", folder / "breaks-warnings.txt", []
    if table.is_file():
        with table.open(encoding="utf-8", newline="") as rows:
            counts = Counter(row.get("state", "").replace("_", " ") for row in csv.DictReader(rows))
        if named := sorted(f"{count} {state}" for state, count in counts.items() if state != "cleared"):
            lines.append(f"breaks.csv has breaks: {', '.join(named)}.")
    lines += warnings.read_text(encoding="utf-8").splitlines() if warnings.is_file() else []
    return "".join(f"  WARNING: {line.encode('unicode_escape').decode()}\n" for line in lines)
