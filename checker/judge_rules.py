"""Judges balances under tokens' rules."""

from collections import Counter

from checker.case import Case, Verdicts, differ
from checker.chain import DEPOSIT, FUNGIBLE, TRANSFER, Asset, Event, address_in, between, moves

WITHDRAWAL = "0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65"
ONE_WORD = 66
"""The length of an event's data, in hex."""


def tokens_rules(case: Case) -> Verdicts:
    """An imported rule applies to all history on every node, and an earlier version gives the earlier answer."""
    for entry in case.history.answers("ruled"):
        token, rule = entry.ask["token"], entry.ask["note"]["rule"]
        events = (event for event in between(case.chain.events, 0, entry.reply["block"]) if event.contract == token)
        balances, wallet = Counter[Asset](), entry.ask["wallet"]
        for event in events:
            balances[Asset(token)] += _change(event, wallet, rule)
            has_items = rule != "non_fungible" and (rule != "indexed_amount" or event.topics[:1] != [TRANSFER])
            for move in moves(event) if has_items else []:
                if move.asset.token_id != FUNGIBLE:
                    balances[move.asset] += move.amount * ((move.recipient == wallet) - (move.sender == wallet))
        served = [(Asset.of(row), row["amount"], row.get("rule") or "standard") for row in entry.reply["holdings"]]
        yield entry, differ(served, [(asset, str(held), rule) for asset, held in sorted(balances.items()) if held])


def _change(event: Event, wallet: str, rule: str) -> int:
    """What an event adds to a wallet's fungible balance."""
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
