"""Judges closed periods. The rows of holdings and statements under one are judged as any others are."""

from collections import defaultdict

from checker.accounts import FIGURES, Fund
from checker.case import Case, Verdicts, differ
from checker.chain import Asset
from checker.history import Entry, Json

VERSIONS = ("funds_version", "tokens_version", "decoder_version")


def _shown(entry: Entry) -> list[Json]:
    return entry.reply["periods"] if entry.kind == "periods" else [entry.reply.get("period", entry.reply)]


def _first_shown(case: Case) -> dict[str, tuple[float, Json]]:
    """When each period was first in a reply, and as what."""
    showings = sorted(case.history.answers("close", "periods", "restatements"), key=lambda entry: -entry.done)
    return {period["name"]: (entry.done, period) for entry in showings for period in _shown(entry)}


def periods_stand(case: Case) -> Verdicts:
    """A period that has been shown is on every node from then on, unchanged, and cannot be closed on other terms."""
    first = _first_shown(case)
    for entry in case.history.answers("close", "periods", "restatements"):
        for period in _shown(entry):
            yield entry, differ(period, first[period["name"]][1])
    for entry in case.history.answers("periods"):
        lacking = {name for name, (at, _) in first.items() if at < entry.sent} - {it["name"] for it in _shown(entry)}
        if lacking:
            yield entry, f"it lacks {sorted(lacking)}"
    for entry in case.history.of("close_again"):
        if not entry.undecided:
            yield entry, differ(entry.status, 400)


def closes(case: Case) -> Verdicts:
    """A period has one admin's terms, and every import and ABI from before. Only its rivals are refused."""
    attempts = defaultdict(list)
    for attempt in case.history.of("close"):
        attempts[attempt.ask["name"]].append(attempt)
    first, changes = _first_shown(case), case.history.answers("import", "edit", "add_abi")

    def fault(period: Json, own: list[Entry]) -> str | None:
        if not own:
            return f"nobody closed {period}"
        for name in set(VERSIONS).difference(*(attempt.ask for attempt in own)):
            least = max((change.reply.get(name, 0) for change in changes if change.done < own[0].sent), default=0)
            if period[name] < least:
                return f"its {name} is {period[name]}, though {least} had been acknowledged"
        return None

    for name, (_, period) in first.items():
        span = period["from_block"] - 1, period["block"]
        own = [it for it in attempts[name] if (it.ask.get("after", -1), it.ask["at"]) == span and not it.turned_away]
        if attempts[name]:
            yield attempts[name][0], fault(period, [attempt for attempt in own if attempt.status != 400])
        for repeat in own:
            if "repeat" in repeat.traits and not repeat.undecided:
                yield repeat, differ(repeat.status, 200)


def period_bounds(case: Case) -> Verdicts:
    """A question about a period is answered at its blocks and versions, whatever has been imported since."""
    first = _first_shown(case)
    for entry in case.history.answers("holdings", "statement"):
        if "period" in entry.ask:
            names = ["block", "block_hash", *VERSIONS, *["from_block"] * (entry.kind == "statement")]
            _, period = first[entry.ask["period"]]
            yield entry, differ({name: entry.reply[name] for name in names}, {name: period[name] for name in names})


def restatements(case: Case) -> Verdicts:
    """Just the figures that a fund's corrections have changed are listed, with both amounts."""
    for entry in case.history.answers("restatements"):

        def judge(entry: Entry, closed: Fund) -> str | None:
            return case.judge_fund(entry, entry.reply["funds_version"], lambda e, now: _restated_fault(e, closed, now))

        yield entry, case.judge_fund(entry, entry.reply["period"]["funds_version"], judge)


def _restated_fault(entry: Entry, closed: Fund, now: Fund) -> str | None:
    period, figures = entry.reply["period"], FIGURES if "statement" in entry.ask else ["closing"]

    def amounts(fund: Fund) -> defaultdict[tuple[Asset, str], int]:
        lines = fund.statement(period["from_block"] - 1, period["block"])
        return defaultdict(int, {(Asset.of(line), figure): int(line[figure]) for line in lines for figure in figures})

    old, new = amounts(closed), amounts(now)
    expected = [(key, old[key], new[key], new[key] - old[key]) for key in {*old, *new} if old[key] != new[key]]
    served = [
        ((Asset.of(row), row["figure"]), int(row["closed"]), int(row["restated"]), int(row["difference"]))
        for row in entry.reply["restatements"]
    ]
    return differ(sorted(served), sorted(expected))
