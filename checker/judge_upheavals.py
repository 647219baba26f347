"""Judges what outlives a restore or the removal of a node. The operator makes those, and listings show when."""

from itertools import pairwise

from checker.case import Case, Verdicts, differ
from checker.history import Entry, Json
from checker.judge_history import differ_again, question_of

GROWING = {"periods": "periods", "abis": "abis", "keys": "cluster_keys"}
"""The listings from which nothing ever goes, with the names of their rows."""


def _names(listing: Entry, rows: str) -> set[Json]:
    return {row if isinstance(row, str) else row["name"] for row in listing.reply[rows]}


def restore_times(case: Case) -> list[tuple[float, float]]:
    """A moment before and one after each restore, which shows by the admin that it adds."""

    def added(listing: Entry) -> set[str]:
        return {name for name in _names(listing, "users") if name.startswith("recovery")}

    return [
        (one.sent, other.done) for one, other in pairwise(case.history.answers("users")) if added(other) - added(one)
    ]


def restores(case: Case) -> Verdicts:
    """A restored cluster gives the old one's answers, and has its periods, ABIs, keys and users."""
    for before, after in restore_times(case):
        yield from _outlives(case, before, after)


def members(case: Case) -> Verdicts:
    """A node that has left is listed by no other from then on, and takes no answer or change with it."""
    statuses = [(entry, _names(entry, "nodes")) for entry in case.history.answers("status") if entry.user is None]
    for node in sorted({name for _, names in statuses for name in names}):
        joined = min(entry.done for entry, names in statuses if node in names)
        lacking = [entry.done for entry, names in statuses if node not in names and joined < entry.sent]
        if not lacking:
            continue
        gone = min(lacking)
        for entry, names in statuses:
            if gone < entry.sent:
                yield entry, f"{node} had left, and is listed again" if node in names else None
        last_seen = max(entry.sent for entry, names in statuses if node in names and entry.sent < gone)
        yield from _outlives(case, last_seen, gone)


def _outlives(case: Case, before: float, after: float) -> Verdicts:
    earlier = [entry for entry in case.history.entries if entry.answered and entry.done < before]
    answers = {question_of(entry): entry for entry in earlier}
    listings = {entry.kind: entry for entry in earlier if entry.kind in GROWING}
    added = {entry.ask["subject"] for entry in earlier if entry.kind in ("add_user", "add_admin")}
    valid = added - {entry.ask["subject"] for entry in case.history.of("revoke")}
    revoked = {entry.ask["subject"] for entry in earlier if entry.kind == "revoke"}
    for entry in case.history.entries:
        if not entry.answered or entry.sent < after:
            continue
        if (question := question_of(entry)) and question in answers:
            yield entry, differ_again(entry, answers[question])
        elif entry.kind in listings:
            lost = _names(listings[entry.kind], GROWING[entry.kind]) - _names(entry, GROWING[entry.kind])
            yield entry, f"it lacks {sorted(lost)}" if lost else None
        elif entry.kind == "users" and valid and revoked:
            yield entry, differ(sorted(_names(entry, "users") & (valid | revoked)), sorted(valid))
