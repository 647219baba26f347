"""Holds a record against every promise."""

import json
import time
from collections import Counter
from collections.abc import Callable, Iterable

from checker import (
    judge_answers,
    judge_books,
    judge_breaks,
    judge_edits,
    judge_history,
    judge_marks,
    judge_periods,
    judge_rules,
    judge_sign_in,
    judge_upheavals,
)
from checker.bookkeeper import PLANS
from checker.case import Case, Verdicts
from checker.chain import Chain, settled_tip
from checker.history import History
from checker.queries import QUERIES

PROMISES: list[Callable[[Case], Verdicts]] = [
    judge_answers.bounds,
    judge_answers.finality,
    judge_answers.dates,
    judge_answers.holdings,
    judge_answers.by_wallet,
    judge_answers.statements,
    judge_answers.movements,
    judge_answers.reconciliations,
    judge_books.transactions,
    judge_books.materiality,
    judge_answers.sql,
    judge_answers.one_branch,
    judge_answers.index_agrees,
    judge_answers.refusals,
    judge_answers.certificates,
    judge_marks.undecoded,
    judge_marks.unexplained,
    judge_rules.tokens_rules,
    judge_periods.closes,
    judge_periods.periods_stand,
    judge_periods.period_bounds,
    judge_periods.restatements,
    judge_history.watermark_never_falls,
    judge_history.stalls_explained,
    judge_history.same_answer_again,
    judge_history.registries_survive,
    judge_history.versions_stand,
    judge_history.backups,
    judge_history.repeats_are_harmless,
    judge_history.late_changes,
    judge_edits.edits_are_kept,
    judge_edits.edits_take_turns,
    judge_edits.change_outcomes,
    judge_breaks.entries_are_made_once,
    judge_history.signing_keys,
    judge_history.tokens,
    judge_history.fund_limits,
    judge_history.query_log,
    judge_history.admin_log,
    judge_history.log_windows,
    judge_history.clean_errors,
    judge_history.heals,
]
SIGN_IN: list[Callable[[Case], Verdicts]] = [judge_sign_in.sessions, judge_sign_in.group_rights]
"""Judged if the record was made with a provider."""
UPHEAVALS: dict[str, Callable[[Case], Verdicts]] = {
    "restores": judge_upheavals.restores,
    "members": judge_upheavals.members,
}
"""Judged if the run is said to have had one."""
NEEDS: dict[Callable[[Case], Verdicts], set[object]] = {
    judge_answers.finality: {"holdings", "sql", "csv", "pg"},
    judge_answers.holdings: {"rows"},
    judge_answers.by_wallet: {"rows"},
    judge_answers.statements: {"rows"},
    judge_answers.movements: {"rows"},
    judge_answers.reconciliations: {"rows"},
    judge_books.transactions: {*judge_books.KINDS},
    judge_books.materiality: {*judge_books.CLASSES, *PLANS},
    judge_answers.sql: {"sql", "csv", "pg", *QUERIES},
    judge_answers.refusals: {400, 409},
    judge_marks.undecoded: {"sql", "holdings"},
    judge_marks.unexplained: {"holdings", "unexplained"},
    judge_rules.tokens_rules: {"standard", "wrapped", "non_fungible", "indexed_amount", "rows"},
    judge_periods.closes: {"repeat"},
    judge_periods.periods_stand: {"close", "close_again", "periods"},
    judge_periods.period_bounds: {"holdings", "statement"},
    judge_periods.restatements: {"rows"},
    judge_history.watermark_never_falls: {"watermark", "holdings"},
    judge_history.registries_survive: {"import", "funds", "abis"},
    judge_history.versions_stand: {"import", "funds", "abis", "add_abi"},
    judge_edits.edits_take_turns: {"tie", "twice", "late"},
    judge_edits.change_outcomes: {"made", "unknown"},
    judge_breaks.entries_are_made_once: {"explain", "approve", "breaks", "registers"},
    judge_history.signing_keys: {"rotate_key", "keys", "certificate"},
    judge_history.tokens: {200, 401},
    judge_history.fund_limits: {200, 403},
    judge_history.admin_log: {"sql", "add_user", "import", "add_abi"},
    judge_sign_in.sessions: {200, 401},
    judge_sign_in.group_rights: {200, 401, 403},
    **{it: {"holdings", "statement", "sql", "periods", "abis", "keys", "users"} for it in UPHEAVALS.values()},
}
"""For a promise of several parts, the traits that must each be among the entries that it judged."""
SHOWN_FAULTS = 3
SHOWN_CHARACTERS = 500
SETTLING_S = 30.0
"""The wait for the record's last provisional blocks to settle. Answers above the settled tip are then not judged."""


def read_chain(history: History, corvid: str) -> Chain:
    last = max((entry.reply["block"] for entry in history.entries if entry.bounded), default=0) | 63
    deadline = time.monotonic() + SETTLING_S
    while settled_tip(corvid) < last and time.monotonic() < deadline:
        time.sleep(0.5)
    return Chain(corvid, last)


def check(case: Case, upheavals: Iterable[str] = ()) -> bool:
    """Prints a line for each promise. One that the record never put to the test, in whole or in part, does not pass."""
    print(summary(case))
    passed = True
    sign_in = SIGN_IN if case.history.setting.get("has_provider") else []
    for promise in [*PROMISES, *sign_in, *(UPHEAVALS[name] for name in sorted(set(upheavals)))]:
        kept, text = report(case, promise)
        print(text)
        passed &= kept
    return passed


def summary(case: Case) -> str:
    entries, blocks = case.history.entries, len(case.chain.hashes)
    orphans = sum(e.bounded and e.reply["block"] < blocks and not case.is_canonical(e) for e in entries)
    statuses = dict(sorted(Counter(entry.status for entry in entries).items()))
    return (
        f"{blocks} blocks, {len(case.chain.events)} events; {orphans} answers from orphaned branches\n"
        f"requests by status (0: no reply): {statuses}; {sum(e.turned_away for e in entries)} were turned away"
    )


def report(case: Case, promise: Callable[[Case], Verdicts]) -> tuple[bool, str]:
    verdicts = list(promise(case))
    broken = [(entry, fault) for entry, fault in verdicts if fault]
    lacking = NEEDS.get(promise, set()).difference(*(entry.traits for entry, _ in verdicts))
    untested = " ".join(["UNTESTED", *sorted(map(str, lacking))])
    outcome = f"BROKEN {len(broken)} times" if broken else "kept" if verdicts and not lacking else untested
    lines = [f"{promise.__name__:24}{len(verdicts):7} judged  {outcome}"]
    for entry, fault in broken[:SHOWN_FAULTS]:
        lines.append(
            f"    {entry.kind} {json.dumps(entry.ask)[:SHOWN_CHARACTERS]} to {entry.node}, sent {entry.sent:.3f}"
        )
        lines.append(f"      {fault[:SHOWN_CHARACTERS]}")
    return outcome == "kept", "\n".join(lines)
