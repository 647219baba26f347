"""RFC 6962 trees and Ed25519, which the standard library lacks."""

import hashlib
import secrets
from functools import cache

P = 2**255 - 19
D = -121665 * pow(121666, -1, P) % P
ORDER = 2**252 + 27742317777372353535851937790883648493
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


class Signer:
    """A new key, for tests only: it does not sign in constant time."""

    def __init__(self) -> None:
        self._secret = secrets.randbelow(ORDER)
        self.key = _encode(_times_base(self._secret))

    def sign(self, message: bytes) -> bytes:
        nonce = secrets.randbelow(ORDER)
        point = _encode(_times_base(nonce))
        return point + ((nonce + _challenge(point, self.key, message) * self._secret) % ORDER).to_bytes(32, "little")


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    left = _times_base(int.from_bytes(signature[32:], "little"))
    right = _add(_decode(signature[:32]), _times(_challenge(signature[:32], key, message), _decode(key)))
    return left[2] * right[2] != 0 and all((left[i] * right[2] - right[i] * left[2]) % P == 0 for i in (0, 1))


def _challenge(point: bytes, key: bytes, message: bytes) -> int:
    return int.from_bytes(hashlib.sha512(point + key + message).digest(), "little")


def _times_base(scalar: int) -> Point:
    return _times(scalar, _decode((4 * pow(5, -1, P) % P).to_bytes(32, "little")))


def _encode(point: Point) -> bytes:
    x, y = (coordinate * pow(point[2], -1, P) % P for coordinate in point[:2])
    return (y | x % 2 << 255).to_bytes(32, "little")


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
