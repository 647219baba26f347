"""Judges reconciled transactions and materiality, from the files that were sent and the chain."""

import csv
from collections import Counter, defaultdict
from collections.abc import Iterator
from fractions import Fraction
from typing import NamedTuple

from checker.accounts import SIGN, Fund
from checker.analyst import moment_ms
from checker.case import Case, Verdicts, differ
from checker.chain import Asset
from checker.history import Entry

KINDS = ("unrecorded", "not_on_chain", "duplicate", "wrong_amount", "wrong_period")
CLASSES = ("material", "unpriced", "immaterial", "rounding", "excluded")
BREAKS = ("material", "unpriced")


class Item(NamedTuple):
    """A row or a movement."""

    amount: int
    is_inside: bool

    @property
    def in_period(self) -> int:
        return self.amount * self.is_inside


def transactions(case: Case) -> Verdicts:
    """Exactly the planted errors in transactions are found, and each bridge leads from the chain to the books."""

    def judge(entry: Entry, fund: Fund) -> str | None:
        after, at, times = entry.ask["after"], entry.ask["at"], case.chain.times_ms
        rows, moves = defaultdict(list), defaultdict(list)
        for row in csv.DictReader(entry.ask["body"].splitlines()):
            is_inside = times[after] < moment_ms(row["date"]) <= times[at]
            rows[Asset.of(row), row["tx_hash"]].append(Item(int(row["amount"]), is_inside))
        for move in fund.movements(after, entry.ask["until"]):
            if amount := move.amount * SIGN[move.kind]:
                moves[move.asset, move.tx_hash or ""].append(Item(amount, move.block <= at))
        outcomes = [(*key, *outcome) for key in {*rows, *moves} for outcome in _compare(rows[key], moves[key])]
        breaks = sorted(outcome for outcome in outcomes if outcome[2] in KINDS)
        served = [
            (Asset.of(row), row.get("tx_hash", ""), row["kind"], int(row["books"]), int(row["chain"]))
            for row in entry.reply["breaks"]
        ]
        opening, closing, bridges = fund.holdings(after), fund.holdings(at), {}
        for asset in {asset for asset, *_ in breaks}:
            booked = sum(row.in_period for key, own in rows.items() if key[0] == asset for row in own)
            bridges[asset] = dict.fromkeys(KINDS, 0) | {
                "opening": opening.get(asset, 0),
                "chain": closing.get(asset, 0),
            }
            bridges[asset]["books"] = opening.get(asset, 0) + booked
        for asset, _, kind, books, chain in breaks:
            bridges[asset][kind] += books - chain
        steps = (*KINDS, "opening", "chain", "books")
        return (
            differ(sorted(served), breaks)
            or differ({Asset.of(it): {step: int(it[step]) for step in steps} for it in entry.reply["bridges"]}, bridges)
            or differ([entry.reply["matched"], entry.reply["agrees"]], [len(outcomes) - len(breaks), not breaks])
        )

    for entry in case.history.answers("transactions"):
        yield entry, case.judge_fund(entry, entry.reply["funds_version"], judge)


def _compare(rows: list[Item], moves: list[Item]) -> Iterator[tuple[str, int, int]]:
    """Gives each outcome of one asset in one transaction, with both amounts. No row may net or split movements."""
    free, surplus = list(moves), []
    for row in rows:
        if not (move := next((move for move in free if move.amount == row.amount), None)):
            surplus.append(row)
            continue
        free.remove(move)
        if row.is_inside or move.is_inside:
            yield "matched" if row == move else "wrong_period", row.in_period, move.in_period
    for row in surplus:
        if free:
            yield "wrong_amount", row.in_period, free.pop().in_period
        else:
            yield "duplicate" if row in moves else "not_on_chain", row.in_period, 0
    yield from (("unrecorded", 0, move.amount) for move in free if move.is_inside)


def materiality(case: Case) -> Verdicts:
    """Every difference has the class and the value that the policy gives it, and the totals and the verdict follow."""

    def judge(entry: Entry, fund: Fund) -> str | None:
        reply, expected = entry.reply, _assessed(entry, fund)
        for name, are_breaks in (("breaks", True), ("set_aside", False)):
            served = [
                (Asset.of(row), int(row["difference"]), row["class"], row.get("value") and Fraction(row["value"]))
                for row in reply.get(name, [])
            ]
            if fault := differ(sorted(served), [it for it in expected if (it[2] in BREAKS) == are_breaks]):
                return f"{name}: {fault}"
        counts = Counter(name for _, _, name, _ in expected)
        values = {name: [value for _, _, own, value in expected if own == name and value] for name in CLASSES}
        totals = {name: [count, sum(values[name]), sum(map(abs, values[name]))] for name, count in counts.items()}
        stated = {
            total["class"]: [total["count"], Fraction(total["net_value"]), Fraction(total["gross_value"])]
            for total in reply["materiality"]["totals"]
        }
        small = sum(map(abs, values["immaterial"] + values["rounding"]))
        agrees = not counts.keys() & BREAKS and small < entry.ask["threshold"]
        said = {"agrees": reply["agrees"], "value": Fraction(reply["materiality"]["compared_value"])}
        return differ(stated, totals) or differ(said, {"agrees": agrees, "value": _compared_value(entry, fund)})

    for entry in case.history.answers("assess"):
        yield entry, case.judge_fund(entry, entry.reply["funds_version"], judge)


def _files(entry: Entry) -> Iterator[list[dict[str, str]]]:
    """The rows of the books, of the prices and of the excluded tokens."""
    return (list(csv.DictReader(entry.ask["form"].get(it, "").splitlines())) for it in ("books", "prices", "exclude"))


def _compared_value(entry: Entry, fund: Fund) -> Fraction:
    books, priced, excluded = _files(entry)
    decimals, counted = entry.ask["note"]["decimals"], [it for it in priced if {"token": it["token"]} not in excluded]
    prices = {Asset(it["token"]): Fraction(it["price"]) / 10 ** decimals[it["token"]] for it in counted}
    sides = {Asset.of(row): int(row["amount"]) for row in books}, fund.holdings(entry.reply["block"])
    return Fraction(max(sum(price * max(side.get(asset, 0), 0) for asset, price in prices.items()) for side in sides))


def _assessed(entry: Entry, fund: Fund) -> list[tuple[Asset, int, str, Fraction | None]]:
    """Each difference, with its class and its value. None is planted in a negative balance."""
    ask, assessed = entry.ask, []
    books, priced, excluded = _files(entry)
    prices = {row["token"]: Fraction(row["price"]) for row in priced}
    for row in fund.breaks({Asset.of(row): int(row["amount"]) for row in books}, entry.reply["block"]):
        token, difference = row["token"], int(row["difference"])
        whole = 10 ** ask["note"]["decimals"].get(token, 0)
        step = Fraction(whole, 10 ** ask["places"])
        value = prices[token] * difference / whole if token in prices else None
        if int(row["books"]) % step == 0 and 2 * abs(difference) <= step:
            name = "rounding"
        elif {"token": token} in excluded:
            name = "excluded"
        else:
            name = "unpriced" if value is None else "immaterial" if abs(value) < ask["threshold"] else "material"
        assessed.append((Asset.of(row), difference, name, value))
    return assessed
