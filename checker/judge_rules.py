"""Judges balances under tokens' rules."""

from checker.case import Case, Verdicts, differ
from checker.chain import DEPOSIT, TRANSFER, Event, address_in, between

WITHDRAWAL = "0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65"
ONE_WORD = 66
"""The length of an event's data, in hex."""


def tokens_rules(case: Case) -> Verdicts:
    """An imported rule applies to all history on every node, and an earlier version gives the earlier answer."""
    for entry in case.history.answers("ruled"):
        token, rule = entry.ask["token"], entry.ask["note"]["rule"]
        events = (event for event in between(case.chain.events, 0, entry.reply["block"]) if event.contract == token)
        balance = sum(_change(event, entry.ask["wallet"], rule) for event in events)
        served = [(row["token"], row["amount"], row.get("rule") or "standard") for row in entry.reply["holdings"]]
        yield entry, differ(served, [(token, str(balance), rule)] if balance else [])


def _change(event: Event, wallet: str, rule: str) -> int:
    """What an event adds to a wallet's balance."""
    signature, *arguments = event.topics or [""]
    parties, shape = [address_in(topic) for topic in arguments[:2]], (len(arguments), len(event.data))
    if not all(parties):
        return 0
    if rule == "wrapped" and signature in (DEPOSIT, WITHDRAWAL) and shape == (1, ONE_WORD):
        return int(event.data, 16) * (parties[0] == wallet) * (1 if signature == DEPOSIT else -1)
    if signature != TRANSFER:
        return 0
    if shape == (2, ONE_WORD):
        amount = int(event.data, 16)
    elif shape == (3, len("0x")) and rule in ("non_fungible", "indexed_amount"):
        amount = int(arguments[2], 16)
    else:
        return 0
    return (1 if rule == "non_fungible" else amount) * ((parties[1] == wallet) - (parties[0] == wallet))
