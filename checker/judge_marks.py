"""Judges what answers say of undecoded and unexplained events."""

from collections import defaultdict
from collections.abc import Callable, Iterable

from checker.accounts import Fund
from checker.case import Case, Verdicts, differ
from checker.chain import APPROVAL, DEPOSIT, TRANSFER, TRANSFER_BATCH, TRANSFER_SINGLE, Event, address_in, between
from checker.history import Entry, Json

SWAP = "0xd78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822"
SYNC = "0x1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1"
HARMLESS = (APPROVAL, SWAP, SYNC)
"""Those of the manual's list that Corvid emits."""
MOVING = (TRANSFER, DEPOSIT, TRANSFER_SINGLE, TRANSFER_BATCH)
"""Likewise, of the standard events that show a contract to be a token."""
LEAST_ADDRESS = 2**96


class Marks:
    """The events of one kind of warning. `since` has the block from which each contract's events count."""

    def __init__(
        self, name: str, events: list[Event], named: Callable[[Event], Iterable[str | None]], since: dict[str, int]
    ) -> None:
        self.name, self.events, self._since = name, events, since
        self._first = {event.contract: max(event.block, since[event.contract]) for event in reversed(events)}
        self._naming: dict[str | None, list[Event]] = defaultdict(list)
        for event in events:
            for address in named(event):
                self._naming[address].append(event)

    def wallet_events(self, fund: Fund, block: int) -> set[tuple[int, int, int]]:
        return {
            event[:3]
            for hold in fund.holds
            if hold.from_block <= block
            for event in between(self._naming[hold.wallet], 0, block)
            if self._since[event.contract] <= block and (hold.to_block is None or event.block < hold.to_block)
        }

    def fault(self, entry: Entry, fund: Fund) -> str | None:
        block, rows = entry.reply["block"], entry.reply["holdings"]
        marks = [self._first.get(row["token"], block + 1) <= block for row in rows]
        tokens = {row["token"] for row, mark in zip(rows, marks, strict=True) if mark}
        expected = {"wallet_events": len(self.wallet_events(fund, block)), "tokens": len(tokens)}
        return differ([row.get(self.name, False) for row in rows], marks) or differ(
            {count: entry.reply[self.name][count] for count in expected}, expected
        )


def _whole_holdings(case: Case) -> list[Entry]:
    """Those that were asked for at once, and those whose pages were all read."""
    answers = case.walks("holdings", "holdings")
    return [entry for entry in answers if "token" not in entry.ask and not entry.reply.get("next")]


def _listings(case: Case, note: str) -> list[Entry]:
    return [entry for entry in case.history.answers("sql") if note in entry.ask.get("note", {})]


def undecoded(case: Case) -> Verdicts:
    """Each ERC-20 `Transfer` is in a balance or listed, never both, and holdings count and mark what is listed.

    The oracle has no ABIs, so it starts from the table `undecoded`.
    """
    listings: dict[int, tuple[int, Marks]] = {}
    for entry in _listings(case, "undecoded"):
        listed, block = {tuple(row) for row in entry.reply["rows"]}, entry.reply["block"]
        events = [event for event in between(case.chain.events, 0, block) if event[:3] in listed]
        marks = Marks("undecoded", events, lambda event: map(address_in, event.topics), defaultdict(int))
        listings[entry.reply["decoder_version"]] = block, marks
        yield entry, _listing_fault(case, entry, events)

    for entry in _whole_holdings(case):
        covering = listings.get(entry.reply["decoder_version"])
        if covering and entry.reply["block"] <= covering[0]:
            yield entry, case.judge_fund(entry, entry.reply["funds_version"], covering[1].fault)


def _listing_fault(case: Case, entry: Entry, listed: list[Event]) -> str | None:
    def look_alikes(events: list[Event]) -> set[tuple[int, int, int]]:
        return {event[:3] for event in events if len(event.topics) == 3 and event.topics[0] == TRANSFER}

    malformed = look_alikes(between(case.chain.events, 0, entry.reply["block"])) - {t[:3] for t in case.chain.transfers}
    return differ(sorted(tuple(row) for row in entry.reply["rows"]), [event[:3] for event in listed]) or differ(
        sorted(look_alikes(listed)), sorted(malformed)
    )


def unexplained(case: Case) -> Verdicts:
    """Holdings count and mark a token's events that are in no balance, and `/v1/unexplained` lists the same ones."""
    for tokens in _listings(case, "tokens"):
        marks = _unexplained_marks(case, tokens.reply["rows"])

        def list_fault(entry: Entry, fund: Fund, marks: Marks = marks) -> str | None:
            served = [(row["block"], row["tx_index"], row["event_index"]) for row in entry.reply["events"]]
            expected = sorted(marks.wallet_events(fund, entry.reply["block"]))
            return differ(served, expected[: len(served)] if entry.reply["next"] else expected)

        for entry in _whole_holdings(case):
            yield entry, case.judge_fund(entry, entry.reply["funds_version"], marks.fault)
        for entry in case.walks("unexplained", "events"):
            yield entry, case.judge_fund(entry, entry.reply["funds_version"], list_fault)


def _unexplained_marks(case: Case, listed_tokens: list[Json]) -> Marks:
    since = {
        event.contract: event.block
        for event in reversed(case.chain.events)
        if event.topics and event.topics[0] in MOVING
    }
    since |= {token: 0 for (token,) in listed_tokens}
    counted = {move[:3] for moves in case.chain.moves_of.values() for move in moves}
    events = [
        event
        for event in case.chain.events
        if event.contract in since and event[:3] not in counted and not (event.topics and event.topics[0] in HARMLESS)
    ]
    return Marks("unexplained", events, _named_anywhere, since)


def _named_anywhere(event: Event) -> set[str | None]:
    words = ["0x" + event.data[at : at + 64] for at in range(2, len(event.data) - 63, 64)]
    named = {address_in(word) for word in event.topics + [word for word in words if int(word, 16) >= LEAST_ADDRESS]}
    if event.topics[:1] == [TRANSFER]:
        named |= {"0x" + word[-40:] for word in (event.topics[1:] + words)[:2]}
    return named
