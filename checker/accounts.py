"""What a fund's holdings, movements, statement and breaks should be, worked out the slow and plain way."""

import csv
from collections import Counter, defaultdict
from typing import NamedTuple

from checker.chain import Asset, Chain, between
from checker.history import Json

FIGURES = ("opening", "in", "out", "joined", "left", "closing", "internal")
SIGN = {"in": 1, "joined": 1, "out": -1, "left": -1, "internal": 0}


class Hold(NamedTuple):
    wallet: str
    from_block: int
    to_block: int | None


class Movement(NamedTuple):
    """A wallet that joins or leaves has -1 for its position, so that it sorts before the block's transfers."""

    block: int
    tx_index: int
    event_index: int
    kind: str
    asset: Asset
    amount: int
    tx_hash: str | None = None
    sender: str | None = None
    recipient: str | None = None


def parse_funds(text: str) -> dict[str, list[Hold]]:
    funds = defaultdict(list)
    for row in csv.DictReader(text.splitlines()):
        end = row.get("to_block")
        funds[row["fund"]].append(Hold(row["wallet"], int(row.get("from_block") or 0), int(end) if end else None))
    return dict(funds)


class Fund:
    def __init__(self, chain: Chain, holds: list[Hold]) -> None:
        self.holds = holds
        self._chain = chain
        self._holds_of = defaultdict(list)
        for hold in holds:
            self._holds_of[hold.wallet].append(hold)

    def owns(self, wallet: str, block: int) -> bool:
        holds = self._holds_of.get(wallet, [])
        return any(hold.from_block <= block and (hold.to_block is None or block < hold.to_block) for hold in holds)

    def holdings(self, block: int) -> dict[Asset, int]:
        return self._balances([wallet for wallet in self._holds_of if self.owns(wallet, block)], block)

    def by_wallet(self, block: int) -> list[Json]:
        return [
            {"wallet": wallet, **asset.fields, "amount": str(amount)}
            for wallet in sorted(self._holds_of)
            if self.owns(wallet, block)
            for asset, amount in self._balances([wallet], block).items()
        ]

    def _balances(self, wallets: list[str], block: int) -> dict[Asset, int]:
        sums: Counter[Asset] = Counter()
        for wallet in wallets:
            for transfer in between(self._chain.moves_of[wallet], 0, block):
                sums[transfer.asset] += transfer.amount * ((transfer.recipient == wallet) - (transfer.sender == wallet))
        return {asset: amount for asset, amount in sorted(sums.items()) if amount}

    def movements(self, after: int, block: int) -> list[Movement]:
        rows = []
        for t in {t for wallet in self._holds_of for t in between(self._chain.moves_of[wallet], after + 1, block)}:
            gives, takes = self.owns(t.sender, t.block), self.owns(t.recipient, t.block)
            if gives or takes:
                kind = "internal" if gives and takes else "out" if gives else "in"
                rows.append(
                    Movement(
                        t.block, t.tx_index, t.event_index, kind, t.asset, t.amount, t.tx_hash, t.sender, t.recipient
                    )
                )
        for edge in {
            edge for hold in self.holds for edge in hold[1:] if isinstance(edge, int) and after < edge <= block
        }:
            for kind, owned, not_owned in (("joined", edge, edge - 1), ("left", edge - 1, edge)):
                wallets = [w for w in self._holds_of if self.owns(w, owned) and not self.owns(w, not_owned)]
                rows += [
                    Movement(edge, -1, -1, kind, *balance) for balance in self._balances(wallets, edge - 1).items()
                ]
        return sorted(rows)

    def statement(self, after: int, block: int) -> list[Json]:
        lines: dict[Asset, Counter[str]] = defaultdict(Counter)
        for figure, at in (("opening", after), ("closing", block)):
            for asset, amount in self.holdings(at).items():
                lines[asset][figure] = amount
        for row in self.movements(after, block):
            lines[row.asset][row.kind] += row.amount
        return [
            asset.fields | {figure: str(line[figure]) for figure in FIGURES}
            for asset, line in sorted(lines.items())
            if any(line.values())
        ]

    def breaks(self, books: dict[Asset, int], block: int) -> list[Json]:
        held = self.holdings(block)
        rows = []
        for asset in sorted(books.keys() | held.keys()):
            booked, amount = books.get(asset, 0), held.get(asset, 0)
            if booked != amount:
                kind = "only_on_chain" if asset not in books else "differs" if amount else "only_in_books"
                rows.append(
                    {
                        **asset.fields,
                        "kind": kind,
                        "books": str(booked),
                        "chain": str(amount),
                        "difference": str(booked - amount),
                    }
                )
        return rows
