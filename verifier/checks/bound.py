"""Headers and checkpoints, which tie a block to the chain and to the log."""

import struct
from itertools import pairwise
from typing import NamedTuple

from . import ethereum_formats
from .basics import Json, check_signature, raw, require, sha256
from .log import climb, path, steps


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
