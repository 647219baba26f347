"""Checks LedgerProof certificates and proofs by the steps in docs/internals/certificate-format.md.

It shares no code with LedgerProof. Exits 0 if every file is accepted, 1 if one is rejected, and 2 on an error.
"""

import argparse
import contextlib
import hashlib
import io
import json
import re
import struct
import sys
from collections.abc import Callable, Iterator
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

# Corvid's files need only this one.
with contextlib.suppress(ImportError):
    import ethereum_formats

try:
    from blake3 import blake3
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
except ImportError as missing:
    # Left to itself, Python would exit with the 1 that stands for a rejection.
    print(f"error: {missing}: install the packages blake3 and cryptography", file=sys.stderr)
    sys.exit(2)

FORMAT = "ledgerproof-evidence-v1"
MAX_FILE_BYTES = 256 << 20

# The field of Ed25519, and the y coordinates of its eight points of small order.
PRIME = 2**255 - 19
ORDER_8 = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
SMALL_ORDER = {0, 1, PRIME - 1, ORDER_8, PRIME - ORDER_8}

Json = dict[str, Any]
Form = Callable[[Any], bool]
Span = tuple[int, int]


class Rejected(Exception):
    """The file is not valid evidence."""


def require(condition: bool, reason: str) -> None:
    if not condition:
        raise Rejected(reason)


def text(pattern: str) -> Form:
    compiled = re.compile(pattern)
    return lambda value: isinstance(value, str) and compiled.fullmatch(value) is not None


def hexadecimal(size: int) -> Form:
    return text(f"0x[0-9a-f]{{{2 * size}}}")


def below(limit: int) -> Form:
    return lambda value: type(value) is int and value < limit


def array(item: Form) -> Form:
    return lambda value: isinstance(value, list) and all(map(item, value))


def nullable(form: Form) -> Form:
    return lambda value: value is None or form(value)


def record(optional: dict[str, Form] | None = None, /, **required: Form) -> Form:
    members = required | (optional or {})
    return lambda value: (
        isinstance(value, dict)
        and required.keys() <= value.keys() <= members.keys()
        and all(members[name](member) for name, member in value.items())
    )


NUMBER, STRING, AMOUNT = below(2**53), text("[^\ud800-\udfff]*"), text("0|-?[1-9][0-9]{0,99}")
HASH, ADDRESS, SIGNATURE, HEX = hexadecimal(32), hexadecimal(20), hexadecimal(64), text("0x(?:[0-9a-f]{2})*+")
MARKS: dict[str, Form] = dict.fromkeys(["undecoded", "unexplained"], lambda value: value is True)
LABEL: dict[str, Form] = {"symbol": STRING, "decimals": below(256)} | MARKS


def rows(amounts: str, optional: dict[str, Form] | None = None, /, **others: Form) -> Form:
    return array(record(LABEL | (optional or {}), token=ADDRESS, **others, **dict.fromkeys(amounts.split(), AMOUNT)))


KIND = text("differs|only_in_books|only_on_chain|wallet_not_owned")
ANSWERS = {
    "holdings": record(rows=rows("amount")),
    "statement": record(rows=rows("opening in out joined left closing internal"), from_block=NUMBER),
    "reconciliation": record(
        {"books_hash": HASH, "omitted_funds": NUMBER, "not_in_books": array(STRING)},
        rows=rows("books chain difference", {"wallet": ADDRESS}, fund=STRING, kind=KIND),
        books=array(record(fund=STRING, token=ADDRESS, amount=AMOUNT)),
        books_sha256=HASH,
        matched=NUMBER,
    ),
}
HOLD = record(wallet=ADDRESS, from_block=NUMBER, to_block=nullable(NUMBER))
CHECKPOINT = record(height=NUMBER, hash=HASH, signature=SIGNATURE)
BOUND = record(
    {"cut_off_ms": NUMBER},
    block=NUMBER,
    time_ms=NUMBER,
    block_hash=HASH,
    checkpoint=CHECKPOINT,
    headers=array(HEX),
    inclusion=array(HASH),
)
PARTS = {
    "since": record(size=NUMBER, root=HASH, proof=array(HASH)),
    "bound": BOUND,
    "opening": BOUND,
    "dispute": record(lower=CHECKPOINT, other=CHECKPOINT),
    "event": record(
        tx_index=NUMBER,
        event_index=NUMBER,
        tx_hash=HASH,
        contract=ADDRESS,
        topics=array(HASH),
        data=HEX,
        block_body=HEX,
    ),
    "report": record(
        {
            "tokens_version": NUMBER,
            "funds_digest": HASH,
            "tokens_digest": HASH,
            "decoder_digest": HASH,
            "token_rules": array(record(token=ADDRESS, rule=text("wrapped|non_fungible|indexed_amount|unread"))),
            "unexplained": record(wallet_events=NUMBER, tokens=NUMBER, harmless_version=NUMBER),
            "shared_wallets": array(record(wallet=ADDRESS, funds=array(STRING), other_funds=NUMBER)),
        },
        funds_version=NUMBER,
        decoder_version=NUMBER,
        undecoded=record(wallet_events=NUMBER, tokens=NUMBER),
        funds=array(record(name=nullable(STRING), wallets=array(HOLD))),
        answer=lambda value: record(ANSWERS)(value) and len(value) == 1,
        row_count=NUMBER,
        rows_hash=HASH,
    ),
}
FILE = record(
    PARTS | {"finality": record(ethereum=record(quorum=below(256), signature=SIGNATURE))},
    format=text(FORMAT),
    chain_id=lambda value: AMOUNT(value) and 0 <= int(value) < 2**64,
    chain_key=HASH,
    cluster_key=HASH,
    log=record(size=NUMBER, root=HASH),
    signature=SIGNATURE,
)


def parse(file: bytes) -> Json:
    def members(pairs: list[tuple[str, Any]]) -> Json:
        require(len(dict(pairs)) == len(pairs), "a member is repeated")
        return dict(pairs)

    def number(digits: str) -> int:
        require(not digits.startswith("-"), "a number has a sign")
        return int(digits)

    require(len(file) <= MAX_FILE_BYTES, "the file is too large")
    try:
        document: Json = json.loads(file.decode("utf-8-sig"), object_pairs_hook=members, parse_int=number)
    except (ValueError, RecursionError) as error:
        raise Rejected(f"the file is not JSON: {error}") from error
    require(FILE(document), "a member is missing, unknown or not in its one valid form")
    parts = (PARTS.keys() & document.keys()) - {"opening"}
    is_bounded = parts - {"since"} in ({"bound", "report"}, {"bound", "event"})
    require(is_bounded or parts in ({"since"}, {"dispute"}), "it claims nothing")
    return document


def raw(value: str) -> bytes:
    return bytes.fromhex(value[2:])


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def digest(value: object) -> bytes:
    return sha256(json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode())


def check_signature(key: str, signature: str, message: bytes, signer: str) -> None:
    for point in raw(key), raw(signature)[:32]:
        y = int.from_bytes(point, "little") % 2**255 % PRIME
        require(y not in SMALL_ORDER, f"the {signer}'s key or signature has small order")
    try:
        Ed25519PublicKey.from_public_bytes(raw(key)).verify(raw(signature), message)
    except InvalidSignature as error:
        raise Rejected(f"the {signer}'s signature does not match") from error


def halves(start: int, end: int) -> tuple[Span, Span]:
    middle = start + 2 ** ((end - start - 1).bit_length() - 1)
    return (start, middle), (middle, end)


def path(leaf: int, node: Span, to_edge: bool = False) -> list[Span]:
    """The subtrees whose hashes prove `leaf`, or else the log that ends with it, from the lowest up."""
    if node[1] == leaf + 1 and (to_edge or node[0] == leaf):
        return [node] if to_edge and node[0] else []
    left, right = halves(*node)
    return [*path(leaf, left, to_edge), right] if leaf < left[1] else [*path(leaf, right, to_edge), left]


def steps(nodes: list[Span], proof: list[str]) -> list[tuple[Span, bytes]]:
    require(len(nodes) == len(proof), "a proof is too long or too short")
    return list(zip(nodes, map(raw, proof), strict=True))


def climb(leaf: int, seed: bytes, proof: list[tuple[Span, bytes]]) -> tuple[bytes, bytes]:
    """Climbs from a subtree that ends with `leaf`: the roots without and with what is right of it."""
    left = whole = seed
    for (start, _), sibling in proof:
        if start < leaf:
            left, whole = sha256(b"\1", sibling, left), sha256(b"\1", sibling, whole)
        else:
            whole = sha256(b"\1", whole, sibling)
    return left, whole


def check_since(since: Json, log: Json) -> None:
    old = since["size"]
    require(1 <= old <= log["size"], "the earlier log is empty or longer")
    proof = steps(path(old - 1, (0, log["size"]), to_edge=True), since["proof"])
    seed = proof.pop(0)[1] if proof and proof[0][0][1] == old else raw(since["root"])
    roots = raw(since["root"]), raw(log["root"])
    require(climb(old - 1, seed, proof) == roots, "the log does not extend the earlier one")


class Header(NamedTuple):
    chain_id: int
    height: int
    parent: bytes
    time: int
    content_hash: bytes
    hash: bytes


def read_header(leaf: bytes, document: Json) -> Header:
    if "finality" in document:
        return Header(int(document["chain_id"]), *ethereum_formats.header(leaf))
    require(len(leaf) == 160, "a header is not in its chain's format")
    return Header._make((*struct.unpack("<QQ32sQ40x32s32x", leaf), sha256(leaf)))


def check_checkpoint(checkpoint: Json, document: Json) -> None:
    require(checkpoint["height"] % 64 == 63, "no checkpoint stands at that height")
    place = struct.pack("<QQ", int(document["chain_id"]), checkpoint["height"])
    message = b"corvid-checkpoint-v1" + place + raw(checkpoint["hash"])
    check_signature(document["chain_key"], checkpoint["signature"], message, "chain")


def check_finality_rule(rule: Json, document: Json) -> None:
    if "ethereum_formats" not in sys.modules:
        raise FileNotFoundError("ethereum_formats.py must be beside this program")
    message = b"ledgerproof-finality-rule-v1" + struct.pack("<QB", int(document["chain_id"]), rule["quorum"])
    check_signature(document["chain_key"], rule["signature"], message, "finality rule")


def check_dispute(lower: Json, other: Json, document: Json) -> None:
    check_checkpoint(lower, document)
    check_checkpoint(other, document)
    require(lower["height"] <= other["height"] and lower["hash"] != other["hash"], "the checkpoints do not conflict")
    require(document["log"] == {"size": 0, "root": f"0x{sha256().hex()}"}, "a dispute's log is not empty")


def check_bound(bound: Json, document: Json) -> Header:
    chain_id, log, checkpoint = int(document["chain_id"]), document["log"], bound["checkpoint"]
    leaves = [raw(header) for header in bound["headers"]]
    headers = [read_header(leaf, document) for leaf in leaves]
    require(bool(headers), "there are no headers")
    first, last = headers[0], headers[-1]
    require((first.hash, first.time) == (raw(bound["block_hash"]), bound["time_ms"]), "the first header is another")
    for height, header in enumerate(headers, bound["block"]):
        require((header.chain_id, header.height) == (chain_id, height), "a header is of another block")
    require(all(child.parent == parent.hash for parent, child in pairwise(headers)), "the headers do not link")
    require((last.height, last.hash) == (checkpoint["height"], raw(checkpoint["hash"])), "the checkpoint is another")
    check_checkpoint(checkpoint, document)
    cut_off = bound.get("cut_off_ms", first.time)
    require(first.time <= cut_off, "the block is later than its cut-off")
    # Only Corvid's times rise strictly.
    may_share_time = "finality" in document and "cut_off_ms" in bound
    is_last = (first.time == cut_off and not may_share_time) or (len(headers) > 1 and headers[1].time > cut_off)
    require(is_last, "nothing shows that the block is the last by its cut-off")
    require(first.height < log["size"], "the block is past the log")
    proof = steps(path(first.height, (0, log["size"])), bound["inclusion"])
    _, root = climb(first.height, sha256(b"\0", leaves[0]), proof)
    require(root == raw(log["root"]), "the block is not in the log")
    return first


def events(body: bytes) -> Iterator[tuple[int, int, bytes, bytes, bytes, bytes]]:
    rest = io.BytesIO(body)

    def take(size: int) -> bytes:
        require(size <= len(body) - rest.tell(), "the body is cut short")
        return rest.read(size)

    while rest.tell() < len(body):
        tx_index, count, tx_hash = struct.unpack("<II32s", take(40))
        require(count > 0, "the body has a transaction without events")
        for _ in range(count):
            event_index, contract, topics, size = struct.unpack("<I20sBI", take(29))
            require(topics <= 4, "the body has an event with too many topics")
            yield tx_index, event_index, tx_hash, contract, take(32 * topics), take(size)


def check_event(event: Json, header: Header) -> None:
    body, topics = raw(event["block_body"]), b"".join(map(raw, event["topics"]))
    require(blake3(body).digest() == header.content_hash, "the body is not the block's")
    fields = raw(event["tx_hash"]), raw(event["contract"]), topics, raw(event["data"])
    position = event["tx_index"], event["event_index"]
    found = next((other[2:] for other in events(body) if other[:2] == position), None)
    require(found == fields, "the block has no such event")


def check_log(event: Json, header: Header) -> None:
    body, position = raw(event["block_body"]), (event["tx_index"], event["event_index"])
    require(ethereum_formats.receipts_root(body) == header.content_hash, "the receipts are not the block's")
    log = raw(event["contract"]), list(map(raw, event["topics"])), raw(event["data"])
    require(ethereum_formats.has_log(body, position, *log), "the block has no such event")


def rises(entries: list[Json], *names: str) -> bool:
    keys = [[entry.get(name, "") for name in names] for entry in entries]
    return all(before < after for before, after in pairwise(keys))


def total(row: Json, names: str) -> int:
    return sum(int(row[name]) for name in names.split())


def check_wallets(breaks: list[Json], funds: list[Json], block: int) -> None:
    holds = ((fund["name"], hold) for fund in funds for hold in fund["wallets"] if hold["from_block"] <= block)
    owned = {(name, hold["wallet"]) for name, hold in holds if hold["to_block"] is None or block < hold["to_block"]}
    for row in breaks:
        require(("wallet" in row) == (row["kind"] == "wallet_not_owned"), "a break's wallet does not fit its kind")
        if "wallet" in row:
            require(row["chain"] == "0" and (row["fund"], row["wallet"]) not in owned, "a wallet's break is false")


def check_report(report: Json, block: int) -> None:
    ((kind, answer),) = report["answer"].items()
    lines, funds = answer["rows"], report["funds"]
    require(rises(lines, "fund", "token", "wallet"), "a row is repeated or out of order")
    require(len(lines) == report["row_count"], "a row was removed or added")
    require(digest(lines) == raw(report["rows_hash"]), "a row was altered")
    require(rises(report.get("token_rules", []), "token"), "a token's rule is repeated or out of order")
    require(rises(report.get("shared_wallets", []), "wallet"), "a shared wallet is repeated or out of order")
    if kind == "reconciliation":
        check_wallets(lines, funds, block)
        require(all(total(row, "books") == total(row, "chain difference") for row in lines), "a row does not add up")
        require(all(fund["name"] is not None for fund in funds) and rises(funds, "name"), "the funds are out of order")
        require(rises(answer["books"], "fund", "token"), "the books are out of order")
        only_zeros = all(entry["amount"] == "0" for entry in answer["books"])
        require("books_hash" not in answer or only_zeros, "books that are named by their digest list an amount")
    else:
        require(len(funds) == 1, "there is not exactly one fund")
        holds = [(hold["from_block"], hold["to_block"]) for hold in funds[0]["wallets"]]
        require(funds[0]["name"] is not None or holds == [(0, None)], "it is not of one wallet at every block")
    if kind == "statement":
        require(answer["from_block"] <= block, "the statement starts after its bound")
        adds_up = all(total(row, "opening in joined") == total(row, "out left closing") for row in lines)
        require(adds_up, "a row does not add up")


def verify(file: bytes, chain_key: bytes, cluster_keys: list[bytes]) -> Json:
    document = parse(file)
    require(raw(document["chain_key"]) == chain_key, "the file is for another chain key")
    require(raw(document["cluster_key"]) in cluster_keys, "the file is signed with another cluster key")
    if "finality" in document:
        check_finality_rule(document["finality"]["ethereum"], document)
    if "bound" in document:
        header = check_bound(document["bound"], document)
        if "event" in document:
            (check_log if "finality" in document else check_event)(document["event"], header)
        else:
            check_report(document["report"], header.height)
    if "opening" in document:
        opening = check_bound(document["opening"], document)
        statement = document.get("report", {}).get("answer", {}).get("statement", {})
        require(statement.get("from_block") == opening.height + 1, "the opening is not just before a statement")
        require("cut_off_ms" in document["opening"], "the opening has no cut-off")
    if "since" in document:
        check_since(document["since"], document["log"])
    if "dispute" in document:
        check_dispute(**document["dispute"], document=document)
    signed = {name: member for name, member in document.items() if name != "signature"}
    check_signature(document["cluster_key"], document["signature"], FORMAT.encode() + digest(signed), "cluster")
    return document


def bounds(document: Json) -> list[Json]:
    return [document[name] for name in ("bound", "opening") if name in document]


def hashes(document: Json) -> Iterator[tuple[Span | int, bytes]]:
    """Those that a file gives to subtrees of the log, and to blocks."""
    whole = 0, document["log"]["size"]
    yield whole, raw(document["log"]["root"])
    for bound in bounds(document):
        yield from steps(path(bound["block"], whole), bound["inclusion"])
        for height, leaf in enumerate(map(raw, bound["headers"]), bound["block"]):
            yield (height, height + 1), sha256(b"\0", leaf)
            header = read_header(leaf, document)
            yield from [(height, header.hash), (height - 1, header.parent)][: height + 1]
    if since := document.get("since"):
        yield (0, since["size"]), raw(since["root"])
        yield from steps(path(since["size"] - 1, whole, to_edge=True), since["proof"])


def check_no_conflict(documents: list[Json]) -> None:
    """They are of one chain."""
    known: dict[Span | int, bytes] = {}

    def from_parts(start: int, end: int) -> bytes | None:
        if end - start < 2:
            return None
        left, right = halves(start, end)
        first = known.get(left) or from_parts(*left)
        second = first and (known.get(right) or from_parts(*right))
        return sha256(b"\1", first, second) if first and second else None

    for blocks, value in (pair for document in documents for pair in hashes(document)):
        require(known.setdefault(blocks, value) == value, "the files are of two histories")
    for blocks, value in known.items():
        require(isinstance(blocks, int) or from_parts(*blocks) in (None, value), "the files are of two histories")
    highest = max((bound["checkpoint"]["height"] for document in documents for bound in bounds(document)), default=-1)
    for dispute in (document["dispute"] for document in documents if "dispute" in document):
        require(highest < dispute["lower"]["height"], "a file rests on blocks that are disputed")


def is_one_log(documents: list[Json]) -> bool:
    head = itemgetter("size", "root")
    documents = sorted(documents, key=lambda document: head(document["log"]), reverse=True)
    reached = {head(documents[0]["log"]), (0, f"0x{sha256().hex()}")}
    for document in documents:
        if head(document["log"]) not in reached or document["chain_id"] != documents[0]["chain_id"]:
            return False
        reached.add(head(document.get("since") or document["log"]))
    return True


def claims(document: Json) -> str:
    """What an accepted file proves, and what is only the cluster's word."""
    proved = ["who signed it"]
    attested = ["each log's size", "that all the log's blocks are the chain's, stored whole and undisputed"]
    if "bound" in document:
        proved.append(f"that block {document['bound']['block']} is settled and in the log, and any cut-off")
    facts = {"since": "that the log extends the earlier one", "event": "that the event is in its block"}
    proved += [fact for part, fact in facts.items() if part in document]
    if dispute := document.get("dispute"):
        proved.append("that the chain signed both checkpoints")
        is_proved = dispute["lower"]["height"] == dispute["other"]["height"]
        (proved if is_proved else attested).append("that no one history has both")
    if "event" in document and "finality" in document:
        attested.append("the hash of the event's transaction")
    if "report" in document:
        attested.append("the whole report: its rows, wallets, tokens' rules, books, versions and counts")
    report = document.get("report", {})
    other_funds = report.get("answer", {}).get("reconciliation", {}).get("not_in_books", [])
    has_unread = any(listed["rule"] == "unread" for listed in report.get("token_rules", []))
    counts = {
        "funds that it names and does not certify": len(other_funds),
        "wallets that several funds own at once": len(report.get("shared_wallets", [])),
        "tokens' events that are in no balance": report.get("unexplained", {}).get("wallet_events"),
        "undecoded events that may be an unread token's transfers": has_unread and report["undecoded"]["wallet_events"],
        "tokens that have emitted events which no rule counts": report.get("unexplained", {}).get("tokens"),
    }
    warnings = "".join(f"  WARNING: {what}: {count}.\n" for what, count in counts.items() if count)
    return f"{warnings}  It proves {'; '.join(proved)}.\n  It only attests {'; '.join(attested)}.{trust(document)}"


def trust(document: Json) -> str:
    if "finality" not in document or "bound" not in document:
        return ""
    checkpoint, quorum = document["bound"]["checkpoint"], document["finality"]["ethereum"]["quorum"]
    return (
        f"\n  It trusts the finality signer that block {checkpoint['height']} is finalized with the hash "
        f"{checkpoint['hash']}. The signer takes the word of its endpoints, of which at least {quorum} must agree."
    )


def key(argument: str) -> bytes:
    if not re.fullmatch("(0[xX])?[0-9a-fA-F]{64}", argument):
        raise argparse.ArgumentTypeError(f"{argument!r} is not a key, which has 64 hexadecimal digits")
    return bytes.fromhex(argument[-64:])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--chain-key", required=True, type=key, action="append")
    parser.add_argument("--cluster-key", required=True, type=lambda it: [*map(key, it.split(","))], action="extend")
    parser.add_argument("--one-log", action="store_true")
    arguments = parser.parse_intermixed_args()
    if len(arguments.chain_key) > 1:
        parser.error("a chain has one key")
    # The first file that is not accepted decides the status.
    documents, lines, status = [], [], 0
    for name in arguments.files:
        try:
            with name.open("rb") as file:
                documents.append(verify(file.read(MAX_FILE_BYTES + 1), arguments.chain_key[0], arguments.cluster_key))
            lines.append(f"ACCEPTED: {name}\n{claims(documents[-1])}")
        except (OSError, MemoryError, UnicodeEncodeError) as error:
            print(f"error: cannot check {name}: {error}", file=sys.stderr)
            status = status or 2
        except (Rejected, ValueError) as reason:
            lines.append(f"REJECTED: {name}: {reason}")
            status = status or 1
    if status == 0:
        try:
            for chain_id in {document["chain_id"] for document in documents}:
                check_no_conflict([document for document in documents if document["chain_id"] == chain_id])
            if not is_one_log(documents):
                require(not arguments.one_log, "nothing links the files into one log")
                lines.append("No file contradicts another, but nothing here shows that all are of one history.")
        except Rejected as reason:
            lines, status = [f"REJECTED: {reason}"], 1
    print("\n".join(lines))
    return status


if __name__ == "__main__":
    sys.exit(main())
