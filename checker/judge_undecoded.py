"""Judges what answers say of undecoded events. The oracle has no ABIs, so it starts from the table `undecoded`."""

from collections import defaultdict

from checker.accounts import Fund
from checker.case import Case, Verdicts, differ
from checker.chain import TRANSFER, Event, address_in, between
from checker.history import Entry


class Listing:
    """The undecoded events of one decoder version, through `block`."""

    def __init__(self, case: Case, entry: Entry) -> None:
        self.block: int = entry.reply["block"]
        self.positions = sorted(tuple(row) for row in entry.reply["rows"])
        listed = set(self.positions)
        self.events = [event for event in between(case.chain.events, 0, self.block) if event[:3] in listed]
        self.first_of_token = {event.contract: event.block for event in reversed(self.events)}
        self._naming: dict[str | None, list[Event]] = defaultdict(list)
        for event in self.events:
            for topic in event.topics:
                self._naming[address_in(topic)].append(event)

    def wallet_events(self, fund: Fund, block: int) -> int:
        return len(
            {
                event[:3]
                for hold in fund.holds
                if hold.from_block <= block
                for event in between(self._naming[hold.wallet], 0, block)
                if hold.to_block is None or event.block < hold.to_block
            }
        )


def undecoded(case: Case) -> Verdicts:
    """Each ERC-20 `Transfer` is in a balance or listed, never both, and holdings count and mark what is listed."""
    listings: dict[int, Listing] = {}
    for entry in case.history.answers("sql"):
        if "undecoded" in entry.ask.get("note", {}):
            listing = listings[entry.reply["decoder_version"]] = Listing(case, entry)
            yield entry, _listing_fault(case, listing)

    def judge(entry: Entry, fund: Fund) -> str | None:
        listing, block, rows = listings[entry.reply["decoder_version"]], entry.reply["block"], entry.reply["holdings"]
        marks = [listing.first_of_token.get(row["token"], block + 1) <= block for row in rows]
        expected = {"wallet_events": listing.wallet_events(fund, block), "tokens": sum(marks)}
        return differ([row.get("undecoded", False) for row in rows], marks) or differ(
            entry.reply["undecoded"], expected
        )

    for entry in case.history.answers("holdings"):
        covering = listings.get(entry.reply["decoder_version"])
        if covering and entry.reply["block"] <= covering.block and case.is_canonical(entry):
            yield entry, case.judge_fund(entry, entry.reply["funds_version"], judge)


def _listing_fault(case: Case, listing: Listing) -> str | None:
    def look_alikes(events: list[Event]) -> set[tuple[int, int, int]]:
        return {event[:3] for event in events if len(event.topics) == 3 and event.topics[0] == TRANSFER}

    malformed = look_alikes(between(case.chain.events, 0, listing.block)) - {t[:3] for t in case.chain.transfers}
    return differ(listing.positions, [event[:3] for event in listing.events]) or differ(
        sorted(look_alikes(listing.events)), sorted(malformed)
    )
