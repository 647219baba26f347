"""The proofs of RFC 6962."""

from .basics import Json, raw, require, sha256

Span = tuple[int, int]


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


def head(log: Json) -> tuple[int, str]:
    return log["size"], log["root"]
