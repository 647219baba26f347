"""Rejections, hashes and signatures."""

import hashlib
import json
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

# The field of Ed25519, and the y coordinates of its eight points of small order.
PRIME = 2**255 - 19
ORDER_8 = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
SMALL_ORDER = {0, 1, PRIME - 1, ORDER_8, PRIME - ORDER_8}

Json = dict[str, Any]


class Rejected(Exception):
    """The file is not valid evidence."""


def require(condition: bool, reason: str) -> None:
    if not condition:
        raise Rejected(reason)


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
