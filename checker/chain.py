"""The oracle: the canonical chain, read from Corvid's JSON-RPC."""

import hashlib
import json
import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict
from typing import NamedTuple, TypeVar

from checker.client import fetch
from checker.history import Json

TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
DEPOSIT = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c"
"""Deposit(address,uint256), which Corvid has no ABI for."""
APPROVAL = "0x8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925"
TRANSFER_SINGLE = "0xc3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62"
TRANSFER_BATCH = "0x4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb"
FUNGIBLE = -1
"""Stands for no ID, and sorts before them all."""
PADDING = "0x" + "0" * 24
BLOCKS_PER_CALL = 64
"""Keeps a reply of the densest blocks under Corvid's limit."""
TIMEOUT_S = 120.0
HEADER_FRAME = 3


class Event(NamedTuple):
    block: int
    tx_index: int
    event_index: int
    tx_hash: str
    contract: str
    topics: list[str]
    data: str


class Transfer(NamedTuple):
    block: int
    tx_index: int
    event_index: int
    tx_hash: str
    token: str
    sender: str
    recipient: str
    amount: int


class Asset(NamedTuple):
    token: str
    token_id: int = FUNGIBLE

    @classmethod
    def of(cls, row: Json) -> "Asset":
        return cls(row["token"], int(row.get("token_id") or FUNGIBLE))

    @property
    def fields(self) -> dict[str, str | None]:
        return {"token": self.token, "token_id": None if self.token_id == FUNGIBLE else str(self.token_id)}


class Move(NamedTuple):
    """An ERC-20 transfer, or one item of an ERC-721 or ERC-1155 one. `nth` is its place in a batch."""

    block: int
    tx_index: int
    event_index: int
    tx_hash: str
    nth: int
    asset: Asset
    sender: str
    recipient: str
    amount: int


Row = TypeVar("Row", Event, Transfer, Move)


def between(rows: list[Row], first: int, last: int) -> list[Row]:
    return rows[
        bisect_left(rows, first, key=lambda row: row.block) : bisect_right(rows, last, key=lambda row: row.block)
    ]


def address_in(topic: str) -> str | None:
    return "0x" + topic[len(PADDING) :] if topic.startswith(PADDING) else None


def moves(event: Event) -> list[Move]:
    """What an event of a token with no rule moves."""
    words = [int(event.data[at : at + 64], 16) for at in range(2, len(event.data), 64)]
    signature, *arguments = event.topics or [""]
    count = len(words) // 2 - 2
    ids, amounts = words[3 : 3 + count], words[4 + count : 4 + 2 * count]
    if (signature, len(arguments), len(words)) == (TRANSFER, 2, 1):
        moved = [(FUNGIBLE, words[0])]
    elif (signature, len(arguments), len(words)) == (TRANSFER, 3, 0):
        moved = [(int(arguments.pop(), 16), 1)]
    elif (signature, len(arguments), len(words)) == (TRANSFER_SINGLE, 3, 2):
        moved = [(words[0], words[1])]
    elif (signature, len(arguments), words) == (TRANSFER_BATCH, 3, [64, 96 + 32 * count, count, *ids, count, *amounts]):
        moved = list(zip(ids, amounts, strict=True))
    else:
        return []
    parties = [address for topic in arguments if (address := address_in(topic))]
    if len(parties) < len(arguments) or len(event.data) % 64 != 2:
        return []
    return [
        Move(*event[:4], nth, Asset(event.contract, token_id), parties[-2], parties[-1], amount)
        for nth, (token_id, amount) in enumerate(moved)
    ]


class Chain:
    """Blocks 0 through `last`, or through the settled tip if that is lower."""

    def __init__(self, url: str, last: int) -> None:
        self._url = url
        self.hashes: list[str] = []
        self.headers: list[bytes] = []
        self.events: list[Event] = []
        self.transfers: list[Transfer] = []
        self.transfers_of: dict[str, list[Transfer]] = defaultdict(list)
        self.moves_of: dict[str, list[Move]] = defaultdict(list)
        self.events_of: dict[str, list[Event]] = defaultdict(list)
        """By transaction hash."""
        end = min(last, settled_tip(url)) + 1
        for start in range(0, end, BLOCKS_PER_CALL):
            self._read(range(start, min(start + BLOCKS_PER_CALL, end)))
        self.times_ms = [int.from_bytes(header[48:56], "little") for header in self.headers]

    def _read(self, span: range) -> None:
        calls: list[tuple[str, Json]] = [("eth_getLogs", [{"fromBlock": hex(span[0]), "toBlock": hex(span[-1])}])]
        logs, *blocks = rpc(self._url, calls + [("eth_getBlockByNumber", [hex(height), False]) for height in span])
        hashes = [block["hash"] for block in blocks]
        # JSON-RPC has neither milliseconds nor the log's leaves. The native endpoint has, but it may lie.
        headers = _headers(fetch(f"{self._url}/v1/headers/{span.start}/{span.stop}", timeout=TIMEOUT_S).body)
        if ["0x" + hashlib.sha256(header).hexdigest() for header in headers] != hashes:
            raise ValueError(f"Corvid's headers from block {span.start} are not the chain's: release its faults")
        self.hashes += hashes
        self.headers += headers
        for log in logs:
            self._add(log)

    def _add(self, log: Json) -> None:
        place = int(log["blockNumber"], 16), int(log["transactionIndex"], 16)
        index = self.events[-1].event_index + 1 if self.events and self.events[-1][:2] == place else 0
        event = Event(*place, index, log["transactionHash"], log["address"], log["topics"], log["data"])
        self.events.append(event)
        self.events_of[event.tx_hash].append(event)
        for move in moves(event):
            transfer = Transfer(*event[:5], move.sender, move.recipient, move.amount)
            transfers = [transfer] if move.asset.token_id == FUNGIBLE else []
            self.transfers += transfers
            for wallet in {move.sender, move.recipient}:
                self.moves_of[wallet].append(move)
                self.transfers_of[wallet] += transfers


def rpc(url: str, calls: list[tuple[str, Json]]) -> list[Json]:
    batch = [
        {"jsonrpc": "2.0", "id": n, "method": method, "params": params} for n, (method, params) in enumerate(calls)
    ]
    replies = json.loads(fetch(f"{url}/rpc", "POST", json.dumps(batch), timeout=TIMEOUT_S).body)
    if errors := [reply["error"] for reply in replies if "error" in reply]:
        raise ValueError(f"Corvid refused a call: {errors[0]}")
    return [reply["result"] for reply in sorted(replies, key=lambda reply: reply["id"])]


def settled_tip(url: str) -> int:
    return int(rpc(url, [("eth_getBlockByNumber", ["finalized", False])])[0]["number"], 16)


def _headers(reply: bytes) -> list[bytes]:
    headers, at = [], 0
    while at < len(reply):
        end = at + 9 + struct.unpack_from("<I", reply, at + 1)[0]
        at += 9
        while at < end:
            kind, size = struct.unpack_from("<BI", reply, at)
            if kind == HEADER_FRAME:
                headers.append(reply[at + 5 : at + 5 + size])
            at += 5 + size
    return headers
