"""The proof that an event is in its block."""

import io
import struct
from collections.abc import Iterator

from blake3 import blake3

from . import ethereum_formats
from .basics import Json, raw, require
from .bound import Header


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
