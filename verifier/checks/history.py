"""The checks across files: that none contradicts another, and that all are in one log."""

from collections.abc import Iterator

from .basics import Json, raw, require, sha256
from .bound import read_header
from .log import Span, halves, head, path, steps


def proofs(document: Json) -> list[Json]:
    """For a file's own log and for its extension, the earlier logs and the blocks that are proved to be in it."""
    own = {
        "log": document["log"],
        "beginnings": [document["since"]] if "since" in document else [],
        "blocks": [document[name] for name in ("bound", "opening") if name in document],
    }
    return [own, document["extension"]] if "extension" in document else [own]


def bounds(document: Json) -> list[Json]:
    return [bound for proof in proofs(document) for bound in proof["blocks"]]


def horizons(document: Json) -> list[tuple[int, bytes]]:
    """The last block that bears on a certificate of transactions, and its hash."""
    answer = document.get("report", {}).get("answer", {}).get("transactions")
    return [(answer["until_block"], raw(answer["until_hash"]))] if answer else []


def hashes(document: Json) -> Iterator[tuple[Span | int, bytes]]:
    """Those that a file gives to subtrees of the log, and to blocks."""
    yield from horizons(document)
    for proof in proofs(document):
        whole = 0, proof["log"]["size"]
        yield whole, raw(proof["log"]["root"])
        for bound in proof["blocks"]:
            yield from steps(path(bound["block"], whole), bound["inclusion"])
            for height, leaf in enumerate(map(raw, bound["headers"]), bound["block"]):
                yield (height, height + 1), sha256(b"\0", leaf)
                header = read_header(leaf, document)
                yield from [(height, header.hash), (height - 1, header.parent)][: height + 1]
        for since in proof["beginnings"]:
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
    # A block rests on the checkpoint that ends its run of 64.
    highest = max([highest, *(block | 63 for document in documents for block, _ in horizons(document))])
    for dispute in (document["dispute"] for document in documents if "dispute" in document):
        require(highest < dispute["lower"]["height"], "a file rests on blocks that are disputed")


def is_one_log(documents: list[Json]) -> bool:
    longest = max(head(document["log"]) for document in documents)
    reached = {longest, (0, f"0x{sha256().hex()}")}
    linked: set[tuple[int, bytes]] = set()
    every = (proof for document in documents for proof in proofs(document))
    for proof in sorted(every, key=lambda proof: head(proof["log"]), reverse=True):
        beginnings = [*map(head, proof["beginnings"])]
        if head(proof["log"]) in reached or longest in beginnings:
            reached.update(log for log in beginnings if log[0] < longest[0])
            linked.update((bound["block"], raw(bound["block_hash"])) for bound in proof["blocks"])
    for document in documents:
        size = document["log"]["size"]
        if size < longest[0] and any(it[0] >= size and it not in linked for it in horizons(document)):
            return False
        if head(document["log"]) not in reached or document["chain_id"] != documents[0]["chain_id"]:
            return False
    return True
