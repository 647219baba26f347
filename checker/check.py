"""Holds a record against every promise."""

import json
import time
from collections import Counter
from collections.abc import Callable

from checker import judge_answers, judge_history, judge_undecoded
from checker.case import Case, Verdicts
from checker.chain import Chain, settled_tip
from checker.history import History

PROMISES: list[Callable[[Case], Verdicts]] = [
    judge_answers.bounds,
    judge_answers.dates,
    judge_answers.holdings,
    judge_answers.statements,
    judge_answers.movements,
    judge_answers.reconciliations,
    judge_answers.sql,
    judge_answers.one_branch,
    judge_answers.index_agrees,
    judge_answers.refusals,
    judge_answers.certificates,
    judge_undecoded.undecoded,
    judge_history.watermark_never_falls,
    judge_history.same_answer_again,
    judge_history.registries_survive,
    judge_history.repeats_are_harmless,
    judge_history.signing_keys,
    judge_history.tokens,
    judge_history.fund_limits,
    judge_history.query_log,
    judge_history.admin_log,
    judge_history.log_windows,
    judge_history.clean_errors,
    judge_history.heals,
]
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


def check(history: History, chain: Chain) -> bool:
    """Prints a line for each promise. One that the record never put to the test does not pass."""
    case, passed = Case(history, chain), True
    statuses = Counter(entry.status for entry in history.entries if entry.kind != "fault")
    orphans = sum(
        e.bounded and e.reply["block"] < len(chain.hashes) and not case.is_canonical(e) for e in history.entries
    )
    print(f"{len(chain.hashes)} blocks, {len(chain.events)} events; {orphans} answers from orphaned branches")
    print(f"requests by status (0: no reply): {dict(sorted(statuses.items()))}")
    print(f"faults: {dict(Counter(entry.ask['what'] for entry in history.of('fault')))}")
    for promise in PROMISES:
        verdicts = list(promise(case))
        broken = [(entry, fault) for entry, fault in verdicts if fault]
        outcome = f"BROKEN {len(broken)} times" if broken else "kept" if verdicts else "UNTESTED"
        print(f"{promise.__name__:24}{len(verdicts):7} judged  {outcome}")
        passed &= outcome == "kept"
        for entry, fault in broken[:SHOWN_FAULTS]:
            print(f"    {entry.kind} {json.dumps(entry.ask)[:SHOWN_CHARACTERS]} to {entry.node}, sent {entry.sent:.3f}")
            print(f"      {fault[:SHOWN_CHARACTERS]}")
    return passed
