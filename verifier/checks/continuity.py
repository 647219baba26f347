"""Whether a later certificate goes on from where an earlier one of the same fund or wallet ends."""

from collections import defaultdict
from collections.abc import Iterator

from .basics import Json

NAMED = 5
"""The most differences that a warning spells out."""


def amounts(answer: Json, field: str) -> dict[str, int]:
    return {
        " item ".join(row[key] for key in ("token", "token_id") if key in row): int(row[field])
        for row in answer["rows"]
    }


def opens_at(document: Json) -> int:
    """The block of a statement's opening balances, or else -1."""
    return int(document["report"]["answer"].get("statement", {}).get("from_block", 0)) - 1


def wallets_at(document: Json, block: int) -> set[str]:
    holds = document["report"]["funds"][0]["wallets"]
    return {
        it["wallet"] for it in holds if it["from_block"] <= block and (it["to_block"] is None or block < it["to_block"])
    }


def differences(earlier: Json, later: Json) -> Iterator[str]:
    block = earlier["bound"]["block"]
    if opens_at(later) == block:
        ((kind, answer),) = earlier["report"]["answer"].items()
        closing = amounts(answer, "amount" if kind == "holdings" else "closing")
        opening = amounts(later["report"]["answer"]["statement"], "opening")
        for asset in sorted(closing | opening):
            if (closed := closing.get(asset, 0)) != (opened := opening.get(asset, 0)):
                yield f"{asset} closed at {closed} base units, and opens at {opened}"
    then, now = wallets_at(earlier, block), wallets_at(later, block)
    yield from (f"the wallet {wallet} is no longer counted there" for wallet in sorted(then - now))
    yield from (f"the wallet {wallet} is now counted there" for wallet in sorted(now - then))


def discontinuities(documents: list[Json]) -> Iterator[str]:
    """Each certificate is compared with the one at which it opens, or else with the nearest earlier one."""
    subjects = defaultdict(list)
    for document in documents:
        if {"holdings", "statement"} & set(document.get("report", {}).get("answer", {})):
            fund = document["report"]["funds"][0]
            subjects[fund["wallets"][0]["wallet"] if fund["name"] is None else ascii(fund["name"])].append(document)
    for whose, own in subjects.items():
        for later in own:
            blocks = {it["bound"]["block"] for it in own if it["bound"]["block"] < later["bound"]["block"]}
            block = opens_at(later) if opens_at(later) in blocks else max(blocks, default=None)
            for earlier in (it for it in own if it["bound"]["block"] == block):
                if found := [*differences(earlier, later)]:
                    more = f"; and {len(found) - NAMED} more" if len(found) > NAMED else ""
                    words = f"the opening of {whose} differs from the closing in its certificate of block {block}"
                    yield f"{words}: {'; '.join(found[:NAMED])}{more}"
