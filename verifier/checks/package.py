"""A package: a folder whose signed manifest lists every other file in it."""

import hashlib
from pathlib import Path

from .basics import Json, Rejected, raw, require, sha256
from .document import Keys, read, verify

MANIFEST = "manifest.json"
VERSIONS = "funds_version", "tokens_version", "decoder_version"


def terms(document: Json, versions: Json) -> list[object]:
    return [document["bound"]["block_hash"], document["log"], *map(versions.get, VERSIONS)]


def verify_listed(name: Path, entry: Json, manifest: Json, keys: Keys) -> list[Json]:
    """The file, if it is a certificate."""
    changed = "it is not the file that the manifest lists"
    if name.suffix != ".json" and "fund" not in entry:
        with name.open("rb") as other:
            require(hashlib.file_digest(other, "sha256").digest() == raw(entry["sha256"]), changed)
        return []
    file = read(name)
    require(sha256(file) == raw(entry["sha256"]), changed)
    document = verify(file, keys)
    require("report" in document, "it is not a certificate")
    is_of_period = terms(document, document["report"]) == terms(manifest, manifest["package"])
    require(is_of_period, "it is not at the period's block, versions and log")
    funds = [fund["name"] for fund in document["report"]["funds"]]
    require("fund" not in entry or funds == [entry["fund"]], "it is not of the fund that the manifest says")
    return [document]


def verify_package(folder: Path, keys: Keys) -> list[Json]:
    """The manifest, and then the certificates."""
    names = {name.name for name in folder.iterdir()}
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
