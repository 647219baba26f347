"""Keccak-256, RLP and the receipts trie, for Ethereum's certificates. Bad input is a ValueError."""

import struct
from collections.abc import Iterator
from functools import reduce
from operator import xor
from os.path import commonprefix

RATE = 136
# The types that stand before a receipt: Ethereum's, and the OP Stack's deposit.
TYPES = (1, 2, 3, 4, 0x7E)


def rotate(word: int, bits: int) -> int:
    return (word << bits % 64 | word >> -bits % 64) % 2**64


def permute(state: list[int]) -> list[int]:
    """Keccak-f[1600], with its offsets and round constants generated as FIPS 202 defines them."""
    register = 1
    for _ in range(24):
        parity = [reduce(xor, state[x::5]) for x in range(5)]
        state = [word ^ parity[(at - 1) % 5] ^ rotate(parity[(at + 1) % 5], 1) for at, word in enumerate(state)]
        moved, x, y = state.copy(), 1, 0
        for step in range(1, 25):
            word, x, y = state[x + 5 * y], y, (2 * x + 3 * y) % 5
            moved[x + 5 * y] = rotate(word, step * (step + 1) // 2)
        rows = (moved[start : start + 5] for start in range(0, 25, 5))
        state = [row[x] ^ ~row[x - 4] & row[x - 3] for row in rows for x in range(5)]
        for bit in range(7):
            state[0] ^= (register & 1) << 2**bit - 1
            register = register << 1 ^ (0x171 if register & 0x80 else 0)
    return state


def keccak(data: bytes) -> bytes:
    padded, state = bytearray(data + b"\1" + bytes(-(len(data) + 1) % RATE)), [0] * 25
    padded[-1] |= 0x80
    for words in struct.iter_unpack("<17Q", padded):
        state = permute([*map(xor, state, words), *state[17:]])
    return struct.pack("<4Q", *state[:4])


def digits(number: int) -> bytes:
    return number.to_bytes((number.bit_length() + 7) // 8)


def prefixed(base: int, payload: bytes) -> bytes:
    size = digits(len(payload))
    return (bytes([base + len(payload)]) if len(payload) < 56 else bytes([base + 55 + len(size)]) + size) + payload


def of_string(value: bytes) -> bytes:
    return value if len(value) == 1 and value[0] < 0x80 else prefixed(0x80, value)


def of_list(*encoded: bytes) -> bytes:
    return prefixed(0xC0, b"".join(encoded))


def extent(data: bytes, at: int) -> tuple[int, int]:
    """Where the payload of the item at `at` starts and ends."""
    if data[at] < 0x80:
        return at, at + 1
    short = data[at] % 0x40
    start = at + 1 + max(short - 55, 0)
    return start, start + (short if short < 56 else int.from_bytes(data[at + 1 : start]))


def split(data: bytes) -> Iterator[bytes]:
    """The encoded items that stand end to end, each of which must be in its shortest form."""
    at = 0
    while at < len(data):
        start, end = extent(data, at)
        if data[at:end] != (of_list if data[at] >= 0xC0 else of_string)(data[start:end]):
            raise ValueError("the RLP is malformed")
        yield data[at:end]
        at = end


def payload(item: bytes, is_list: bool = False) -> bytes:
    if list(split(item)) != [item] or (item[0] >= 0xC0) != is_list:
        raise ValueError("the RLP has another shape")
    return item[extent(item, 0)[0] :]


def fields(item: bytes) -> list[bytes]:
    return list(split(payload(item, is_list=True)))


def header(rlp: bytes) -> tuple[int, bytes, int, bytes, bytes]:
    """Its number, parent, time in milliseconds, receipts root and hash."""
    items = fields(rlp)
    if not 15 <= len(items) <= 23:
        raise ValueError("a header has too few or too many fields")
    hashes, numbers = [payload(items[nth]) for nth in (0, 3, 4, 5)], [payload(items[nth]) for nth in (8, 10, 11)]
    number, _, seconds = map(int.from_bytes, numbers)
    is_sound = all(len(it) == 32 for it in hashes) and all(len(it) <= 8 and it[:1] != b"\0" for it in numbers)
    if not is_sound or 1000 * seconds >= 2**64:
        raise ValueError("a header's field is malformed")
    return number, hashes[0], 1000 * seconds, hashes[3], keccak(rlp)


def receipts(body: bytes) -> Iterator[bytes]:
    items = split(body)
    for item in items:
        kind, receipt = (item, next(items, b"")) if item[0] in TYPES else (b"", item)
        yield kind + of_list(*fields(receipt))


def node(entries: dict[str, bytes]) -> bytes:
    """The encoded trie of values by their keys in hexadecimal, none of which begins another."""

    def path(nibbles: str, flag: int) -> bytes:
        return of_string(bytes.fromhex(f"{flag + 1}{nibbles}" if len(nibbles) % 2 else f"{flag}0{nibbles}"))

    def child(prefix: str) -> bytes:
        encoded = node({key.removeprefix(prefix): value for key, value in entries.items() if key.startswith(prefix)})
        return encoded if len(encoded) < 32 else of_string(keccak(encoded))

    shared = commonprefix(list(entries))
    if len(entries) < 2:
        return of_list(path(shared, 2), of_string(entries[shared])) if entries else of_string(b"")
    if shared:
        return of_list(path(shared, 0), child(shared))
    return of_list(*map(child, "0123456789abcdef"), of_string(b""))


def receipts_root(body: bytes) -> bytes:
    return keccak(node({of_string(digits(index)).hex(): receipt for index, receipt in enumerate(receipts(body))}))


def has_log(body: bytes, position: tuple[int, int], contract: bytes, topics: list[bytes], data: bytes) -> bool:
    tx_index, event_index = position
    log = of_list(of_string(contract), of_list(*map(of_string, topics)), of_string(data))
    for receipt in list(receipts(body))[tx_index : tx_index + 1]:
        _, _, _, logs, *_ = fields(list(split(receipt))[-1])
        return fields(logs)[event_index : event_index + 1] == [log]
    return False
