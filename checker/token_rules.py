"""Gives a token each rule in turn, and has every node say what a wallet then holds of it."""

from collections.abc import Callable

from checker.chain import DEPOSIT, TRANSFER, address_in
from checker.history import Ask, Entry

CANDIDATES = (
    "select contract, {party}, min(block) from events where {condition} group by 1, 2 order by count(*) desc, 1, 2 "
    "limit 20"
)
ITEMS = CANDIDATES.format(party="topic2", condition=f"topic0 = '{TRANSFER}' and topic3 is not null")
DEPOSITS = CANDIDATES.format(party="topic1", condition=f"topic0 = '{DEPOSIT}'")


def ask_about_rules(insist: Callable[[str, str, Ask], Entry], nodes: list[str]) -> None:
    """It must come last, since the other judges know no rules. Afterwards the tokens have none again."""
    for rule, search in (("wrapped", DEPOSITS), ("non_fungible", ITEMS), ("indexed_amount", ITEMS)):
        # The note keeps like questions apart, since each turn has another version of the token list.
        found = insist(nodes[0], "sql", {"sql": search, "note": {"turn": rule}})
        rows = [row for row in found.reply["rows"] if row[1] and address_in(row[1])] if found.answered else []
        if not rows:
            continue
        token, party, first_block = rows[0]
        file = f"token,symbol,decimals,rule\n{token},RULED{token[2:8]},0,{{}}\n"
        question = {"wallet": address_in(party), "token": token}
        before = insist(nodes[0], "ruled", question | {"note": {"rule": "standard", "turn": rule}})
        made = insist(nodes[-1], "import_tokens", {"body": file.format(rule)})
        if not (before.answered and made.answered):
            continue
        for node in nodes:
            insist(node, "ruled", question | {"at": first_block, "note": {"rule": rule}})
        insist(nodes[-1], "import_tokens", {"body": file.format("standard")})
        for had, version in (("standard", before), (rule, made)):
            pin = {"tokens_version": version.reply["tokens_version"], "note": {"rule": had}}
            insist(nodes[0], "ruled", question | pin)
