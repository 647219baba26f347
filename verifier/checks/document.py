"""All the checks of one file."""

from pathlib import Path
from typing import NamedTuple

from .basics import Json, check_signature, digest, raw, require
from .bound import check_bound, check_dispute, check_finality_rule
from .chains import ETHER_LOGS, coin_logs
from .event import check_event, check_log
from .form import MAX_FILE_BYTES, parse
from .large import LARGE_FILE_BYTES, signed_parts
from .log import check_since, head
from .reconciled import check_period
from .report import check_report, rises

SIGNED_PREFIX = b"ledgerproof-evidence-v1"


class Keys(NamedTuple):
    chain: bytes
    cluster: list[bytes]


def read(name: Path) -> bytes:
    """Reads just enough of an oversized file to have it rejected."""
    with name.open("rb") as file:
        return file.read(min(MAX_FILE_BYTES, name.stat().st_size or MAX_FILE_BYTES) + 1)


def check_signed(key: str, signature: str, of_file: bytes, keys: Keys) -> None:
    require(raw(key) in keys.cluster, "the file is signed with another cluster key")
    check_signature(key, signature, SIGNED_PREFIX + of_file, "cluster")


def check_extension(extension: Json, document: Json) -> None:
    require(not document.keys() & {"event", "package", "dispute"}, "only a certificate or a link has an extension")
    require(head(document["log"]) in map(head, extension["beginnings"]), "the extension is of another log")
    for since in extension["beginnings"]:
        check_since(since, extension["log"])
    for bound in extension["blocks"]:
        check_bound(bound, document | {"log": extension["log"]})


def verify(file: bytes, keys: Keys) -> Json:
    if LARGE_FILE_BYTES < len(file) <= MAX_FILE_BYTES:
        check_signed(*signed_parts(file), keys)
    document = parse(file)
    require(raw(document["chain_key"]) == keys.chain, "the file is for another chain key")
    if "finality" in document:
        check_finality_rule(document["finality"]["ethereum"], document)
    if "bound" in document:
        header = check_bound(document["bound"], document)
        if "event" in document:
            (check_log if "finality" in document else check_event)(document["event"], header)
        elif "package" in document:
            require(rises(document["package"]["files"], "name"), "a listed file is repeated or out of order")
        else:
            may_omit = "finality" in document or "omits_ether_logs" not in document["report"]
            require(may_omit, "it omits logs of ether, which its chain lacks")
            if coin := document["report"].get("coin_logs"):
                is_own = "omits_ether_logs" in document["report"] and ETHER_LOGS != coin == coin_logs(document)
                require(is_own, "it omits logs that are not of its chain's native coin")
            check_report(document["report"], header.height)
    if "opening" in document:
        check_bound(document["opening"], document)
    answer = document.get("report", {}).get("answer", {})
    if "transactions" in answer:
        check_period(answer["transactions"], document.get("opening"), document["bound"])
    elif "opening" in document:
        first = answer.get("statement", {}).get("from_block")
        require(first == document["opening"]["block"] + 1, "the opening is not just before a statement")
        require("cut_off_ms" in document["opening"], "the opening has no cut-off")
    if "since" in document:
        check_since(document["since"], document["log"])
    if "extension" in document:
        check_extension(document["extension"], document)
    if "dispute" in document:
        check_dispute(**document["dispute"], document=document)
    signed = {name: member for name, member in document.items() if name != "signature"}
    check_signed(document["cluster_key"], document["signature"], digest(signed), keys)
    return document
