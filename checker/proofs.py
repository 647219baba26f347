"""RFC 6962 trees and Ed25519 verification, which the standard library lacks."""

import hashlib
from functools import cache

P = 2**255 - 19
D = -121665 * pow(121666, -1, P) % P
Point = tuple[int, int, int]
"""Projective coordinates on the Edwards curve."""


class Log:
    """Makes the one right root or proof, so that a served one can simply be compared with it."""

    def __init__(self, leaves: list[bytes]) -> None:
        self._leaves = leaves
        self._hash = cache(self._subtree)

    def _subtree(self, start: int, end: int) -> bytes:
        if end - start == 1:
            return hashlib.sha256(b"\0" + self._leaves[start]).digest()
        middle = _middle(start, end)
        return hashlib.sha256(b"\1" + self._hash(start, middle) + self._hash(middle, end)).digest()

    def root(self, end: int, start: int = 0) -> str:
        return "0x" + self._hash(start, end).hex()

    def inclusion(self, leaf: int, end: int, start: int = 0) -> list[str]:
        if end - start == 1:
            return []
        middle = _middle(start, end)
        if leaf < middle:
            return [*self.inclusion(leaf, middle, start), self.root(end, middle)]
        return [*self.inclusion(leaf, end, middle), self.root(middle, start)]

    def consistency(self, size: int, end: int, start: int = 0) -> list[str]:
        if size == end:
            return [self.root(end, start)] if start else []
        middle = _middle(start, end)
        if size <= middle:
            return [*self.consistency(size, middle, start), self.root(end, middle)]
        return [*self.consistency(size, end, middle), self.root(middle, start)]


def _middle(start: int, end: int) -> int:
    return start + (1 << (end - start - 1).bit_length() - 1)


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little")
    base = _decode((4 * pow(5, -1, P) % P).to_bytes(32, "little"))
    left = _times(int.from_bytes(signature[32:], "little"), base)
    right = _add(_decode(signature[:32]), _times(challenge, _decode(key)))
    return left[2] * right[2] != 0 and all((left[i] * right[2] - right[i] * left[2]) % P == 0 for i in (0, 1))


def _decode(encoded: bytes) -> Point:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    return (x if x % 2 == sign else P - x), y, 1


def _add(p: Point, q: Point) -> Point:
    z, xx, yy = p[2] * q[2] % P, p[0] * q[0] % P, p[1] * q[1] % P
    minus, plus = (z * z - D * xx * yy) % P, (z * z + D * xx * yy) % P
    return z * minus * (p[0] * q[1] + p[1] * q[0]) % P, z * plus * (yy + xx) % P, minus * plus % P


def _times(scalar: int, point: Point) -> Point:
    total = (0, 1, 1)
    for bit in f"{scalar:b}":
        total = _add(total, total)
        if bit == "1":
            total = _add(total, point)
    return total
