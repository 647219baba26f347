"""Records a healthy demo, doctors the record in one way at a time, and expects the right promise to break.

Run from the repository's root: LEDGERPROOF=target/release/ledgerproof python3 -m unittest checker.test_checker
"""

import copy
import os
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from checker import (
    history,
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
from checker.case import Case, Verdicts
from checker.chain import Chain
from checker.check import NEEDS, PROMISES, SIGN_IN, UPHEAVALS, read_chain, report
from checker.demo import demo
from checker.extremes import extreme_events
from checker.history import Ask, Entry, History, Json
from checker.load import Load, is_overdue
from checker.provider import Provider
from checker.queries import QUERIES

WRONG_HASH = "0x" + "ab" * 32
LOSS: Json = {"since": "2000-01-01T00:00:00Z", "until": "2999-01-01T00:00:00Z", "error": "most voters lost their disks"}
HISTORY_BLOCKS = 3200
PROFILE = f"""
seed = 1
history_blocks = {HISTORY_BLOCKS}
history_events = 150_000
history_days = 400
block_time_ms = 100
tip_events = [10, 60]
fork_rate = 0.05
funds = 12
extra_events = "extra.jsonl"
"""
ROUND_S = 5.0
MOST_ROUNDS = 60
ENOUGH_ENTRIES = 6000
"""Counted rather than timed, so that a slow machine also asks each kind of question."""
RARE_CHANGES = ("add_abi_again", "rotate_key", "revoke")
"""The admin draws these so seldom that a record of any fixed length may lack one."""
PAGED_ROWS = {"holdings": "holdings", "wallets": "holdings", "statement": "lines", "unexplained": "events"}
"""Few lists are longer than a page, so a record of any fixed length may lack a later page too."""

Request = tuple[str, Ask, Json]


def later_page(record: History, kind: str) -> Entry | None:
    pages = (e for e in reversed(record.answers(kind)) if "cursor" in e.ask and e.reply["certified"])
    return next((e for e in pages if e.reply[PAGED_ROWS[kind]]), None)


def long_later_page(record: History) -> Entry | None:
    """Its first row is of an earlier block than its last. Rows of one block may have no order, and so may yet come."""
    pages = (e for e in reversed(record.answers("movements")) if "cursor" in e.ask and e.reply["certified"])
    long = (e for e in pages if len(e.reply["movements"]) > 20)
    return next((e for e in long if e.reply["movements"][0]["block"] < e.reply["movements"][-1]["block"]), None)


def add_one(row: Json, *keys: str | int) -> None:
    for key in keys:
        row[key] = type(row[key])(int(row[key]) + 1)


def in_turn(*requests: Request) -> list[Entry]:
    """A record that is written by hand. A request's outcome is a reply, or a status with none."""
    entries = []
    for time, (kind, ask, outcome) in enumerate(requests):
        status, reply = (outcome, {}) if isinstance(outcome, int) else (200, outcome)
        entries.append(Entry(kind, ask, "n1", None, time, time + 0.5, status, reply, "1" if status == 503 else None))
    return entries


def edit(wallet: str, version: int = 0, status: int = history.NO_REPLY, revision: str = "") -> Request:
    """A wallet in upper case replaces the others."""
    ask: Ask = {"body": f"fund,wallet\noak,{wallet}\n", "revision": revision or wallet, "change_id": wallet}
    return "edit", ask | ({} if wallet.isupper() else {"add": True}), {"funds_version": version} if version else status


def edited(wallets: str, version: int) -> Request:
    return "edited", {}, {"funds_version": version, "rows": [[wallet] for wallet in wallets]}


class DoctoredRecords(unittest.TestCase):
    honest: History
    examination: History
    chain: Chain

    @classmethod
    def setUpClass(cls) -> None:
        binary = Path(os.environ.get("LEDGERPROOF", "target/release/ledgerproof"))
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        record = folder / "record.jsonl"
        (folder / "profile.toml").write_text(PROFILE)
        (folder / "extra.jsonl").write_text(extreme_events(1, HISTORY_BLOCKS))
        os.environ.setdefault("LEDGERPROOF_CORES", "2")
        with demo(binary, folder, folder / "profile.toml", nodes=3) as cluster:
            load = Load(cluster, record, seed=1, provider=Provider("127.0.0.1"))
            load.prepare()
            load.examine(QUERIES, is_overdue)
            cls.examination = history.load(record)
            while not all(map(history.load(record).answers, RARE_CHANGES)):
                load.run(ROUND_S, analysts=1)
            least = record.read_bytes().count(b"\n") + ENOUGH_ENTRIES
            while record.read_bytes().count(b"\n") < least:
                load.run(ROUND_S, analysts=8)
            for _ in range(MOST_ROUNDS):
                so_far = history.load(record)
                if long_later_page(so_far) and all(map(partial(later_page, so_far), PAGED_ROWS)):
                    break
                load.run(ROUND_S, analysts=8)
            load.finish()
            cls.honest = history.load(record)
            cls.chain = read_chain(cls.honest, cls.honest.setting["corvid"])

    def caught(
        self,
        promise: Callable[[Case], Verdicts],
        kind: str,
        doctor: Callable[[Entry], object],
        where: Callable[[Entry], object] = lambda entry: entry.answered,
    ) -> None:
        """Doctors the last entry of that kind which the promise judges and `where` accepts."""
        judged = {entry.sent for entry, _ in promise(Case(self.honest, self.chain))}
        victim = [entry for entry in self.honest.of(kind) if entry.sent in judged and where(entry)][-1]
        self.caught_in(promise, victim, doctor)

    def caught_in(self, promise: Callable[[Case], Verdicts], victim: Entry, doctor: Callable[[Entry], object]) -> None:
        forged = copy.deepcopy(victim)
        doctor(forged)
        self.assertTrue(self.faults(promise, [forged if e is victim else e for e in self.honest.entries]))

    def faults(self, promise: Callable[[Case], Verdicts], entries: list[Entry]) -> str:
        verdicts = promise(Case(History(self.honest.setting, entries), self.chain))
        return "\n".join(fault for _, fault in verdicts if fault)

    def test_the_honest_record_keeps_every_promise(self) -> None:
        for promise in PROMISES + SIGN_IN:
            with self.subTest(promise.__name__):
                self.assertTrue(*report(Case(self.honest, self.chain), promise))

    def test_a_promise_is_not_kept_with_nothing_asked_or_no_reply(self) -> None:
        silent = [replace(e, status=history.NO_REPLY, reply="timed out", retry_after=None) for e in self.honest.entries]
        for entries in ([], silent):
            case = Case(History(self.honest.setting, entries), self.chain)
            self.assertEqual([promise.__name__ for promise in PROMISES + SIGN_IN if report(case, promise)[0]], [])

    def test_a_promise_is_not_kept_with_a_part_untested(self) -> None:
        for promise, part in ((judge_history.tokens, 401), (judge_history.fund_limits, 403), (judge_answers.sql, "pg")):
            self.assertIn(part, NEEDS[promise])
            rest = History(self.honest.setting, [e for e in self.honest.entries if part not in e.traits])
            self.assertIn(f"UNTESTED {part}", report(Case(rest, self.chain), promise)[1])

    def test_a_rule_that_is_ignored_or_applied_to_an_earlier_version(self) -> None:
        for rule in ("wrapped", "non_fungible", "indexed_amount"):
            ruled = [e for e in self.honest.answers("ruled") if {rule, "rows"} <= e.traits]
            self.caught_in(judge_rules.tokens_rules, ruled[0], lambda e: add_one(e.reply["holdings"][0], "amount"))
            self.caught_in(judge_rules.tokens_rules, ruled[-1], lambda e: e.ask["note"].update(rule="standard"))

    def test_a_backup_that_lacks_a_change(self) -> None:
        first_wallet = self.honest.answers("import")[0].ask["body"].splitlines()[1].split(",")[1]
        valid_user = [e.user for e in self.honest.answers("me") if e.user][-1]
        for name in (first_wallet, valid_user, "Deposit"):
            self.caught(judge_history.backups, "backup", lambda e, name=name: e.reply["names"].remove(name))

    def test_a_period_with_no_block(self) -> None:
        empty = [e for e in self.honest.of("certificate") if e.status == 400][-1]
        self.caught_in(judge_answers.refusals, empty, lambda e: setattr(e, "status", 200))
        self.caught_in(judge_history.clean_errors, empty, lambda e: e.ask.update(after=0))
        self.caught_in(judge_history.clean_errors, empty, lambda e: e.reply["error"].update(code="internal"))

    def test_bounds(self) -> None:
        self.caught(judge_answers.bounds, "watermark", lambda e: e.reply.update(block_hash=WRONG_HASH))
        self.caught(judge_answers.bounds, "watermark", lambda e: e.reply.update(root=WRONG_HASH))
        self.caught(judge_answers.bounds, "watermark", lambda e: add_one(e.reply, "events"))
        self.caught(judge_answers.bounds, "pg", lambda e: e.reply.update(certified=False))
        self.caught(judge_answers.dates, "holdings", lambda e: add_one(e.reply, "block"))

    def test_holdings(self) -> None:
        doctors: list[Callable[[Entry], object]] = [
            lambda e: add_one(e.reply["holdings"][0], "amount"),
            lambda e: e.reply["holdings"].pop(),
        ]
        for doctor in doctors:
            self.caught(
                judge_answers.holdings, "holdings", doctor, lambda e: e.reply["holdings"] and not e.reply.get("next")
            )

    def test_a_row_repeated_in_a_later_page(self) -> None:
        for promise, kind in (
            (judge_answers.holdings, "holdings"),
            (judge_answers.by_wallet, "wallets"),
            (judge_answers.statements, "statement"),
            (judge_marks.unexplained, "unexplained"),
        ):
            page, rows = later_page(self.honest, kind), PAGED_ROWS[kind]
            assert page, f"the record has no later page of {kind}"
            self.caught_in(promise, page, lambda e, rows=rows: e.reply[rows].append(e.reply[rows][-1]))
            self.caught_in(judge_answers.bounds, page, lambda e: add_one(e.reply, "funds_version"))

    def test_either_reply_for_a_page_that_was_fetched_twice(self) -> None:
        page = later_page(self.honest, "holdings")
        assert page
        forged = copy.deepcopy(page)
        add_one(forged.reply["holdings"][0], "amount")
        for entries in ([forged, *self.honest.entries], [*self.honest.entries, forged]):
            self.assertTrue(self.faults(judge_answers.holdings, entries))

    def test_a_wrong_statement_that_still_foots(self) -> None:
        self.caught(
            judge_answers.statements,
            "statement",
            lambda e: add_one(e.reply["lines"][0], "in", "out"),
            lambda e: e.reply["lines"],
        )

    def test_a_row_lost_or_repeated_between_pages(self) -> None:
        page = long_later_page(self.honest)
        assert page
        self.caught_in(judge_answers.movements, page, lambda e: e.reply["movements"].pop(0))
        self.caught_in(judge_answers.movements, page, lambda e: e.reply["movements"].insert(0, e.reply["movements"][0]))
        self.caught_in(
            judge_answers.movements, page, lambda e: e.reply["movements"][0].update(time="2020-01-01T00:00Z")
        )

    def test_a_missed_break(self) -> None:
        self.caught(judge_answers.reconciliations, "reconcile", lambda e: e.reply["breaks"].pop())

    def test_a_missed_or_misnamed_break_in_transactions(self) -> None:
        entry = self.honest.answers("transactions")[-1]
        kinds = [row["kind"] for row in entry.reply["breaks"]]
        doctors: list[Callable[[Entry], object]] = [
            *(lambda e, kind=kind: e.reply["breaks"].pop(kinds.index(kind)) for kind in judge_books.KINDS),
            lambda e: e.reply["breaks"][kinds.index("duplicate")].update(kind="not_on_chain"),
            lambda e: add_one(e.reply["bridges"][0], "books", "chain"),
            lambda e: add_one(e.reply, "matched"),
        ]
        for doctor in doctors:
            self.caught_in(judge_books.transactions, entry, doctor)

    def test_a_difference_that_is_dropped_or_wrongly_classed_valued_or_totalled(self) -> None:
        entries = {entry.ask["note"]["part"]: entry for entry in self.honest.answers("assess")}
        doctors: list[Callable[[Entry], object]] = [
            lambda e: e.reply["set_aside"].pop(),
            lambda e: e.reply["set_aside"].append(e.reply["breaks"].pop(0) | {"class": "immaterial"}),
            lambda e: e.reply["breaks"][0].update(value="1000.01"),
            lambda e: e.reply["materiality"]["totals"][0].update(gross_value="7"),
        ]
        for doctor in doctors:
            self.caught_in(judge_books.materiality, entries["every_class"], doctor)
        for entry in entries.values():
            self.caught_in(judge_books.materiality, entry, lambda e: e.reply.update(agrees=not e.reply["agrees"]))

    def test_a_wrong_last_digit_in_sql(self) -> None:
        for kind in ("sql", "csv", "pg"):
            self.caught(
                judge_answers.sql,
                kind,
                lambda e: add_one(e.reply["rows"][0], 0),
                lambda e: e.ask["note"]["query"] == "largest_amounts" and e.reply["rows"],
            )

    def test_two_branches_in_one_answer(self) -> None:
        self.caught(
            judge_answers.one_branch,
            "sql",
            lambda e: e.reply["rows"][1].__setitem__(1, WRONG_HASH),
            lambda e: len(e.reply["rows"]) > 2,
        )

    def test_an_index_that_differs_from_the_events(self) -> None:
        self.caught(judge_answers.index_agrees, "sql", lambda e: e.reply["rows"].append(["0x", "1"]))

    def test_an_answer_past_the_watermark(self) -> None:
        self.caught(judge_answers.refusals, "pg", lambda e: setattr(e, "status", 200), lambda e: e.status == 409)

    def test_undecoded_events(self) -> None:
        self.caught(judge_marks.undecoded, "holdings", lambda e: add_one(e.reply["undecoded"], "wallet_events"))
        self.caught(judge_marks.undecoded, "sql", lambda e: e.reply["rows"].append(self.chain.transfers[0][:3]))

    def test_unexplained_events(self) -> None:
        self.caught(judge_marks.unexplained, "holdings", lambda e: add_one(e.reply["unexplained"], "wallet_events"))

    def test_a_certificate_for_another_cut_off(self) -> None:
        self.caught(
            judge_answers.certificates,
            "certificate",
            lambda e: e.ask.update(at=e.reply["bound"]["block"]),
            lambda e: isinstance(e.ask.get("at"), str),
        )

    def test_certificates(self) -> None:
        self.caught(judge_answers.certificates, "certificate", lambda e: e.reply["log"].update(root=WRONG_HASH))
        self.caught(judge_answers.certificates, "certificate", lambda e: add_one(e.reply["report"], "decoder_version"))

    def test_a_watermark_that_falls(self) -> None:
        self.caught(judge_history.watermark_never_falls, "watermark", lambda e: e.reply.update(block=63))
        refused = [e for e in self.honest.answers("certificate") if "at" in e.ask][-1]
        self.caught_in(
            judge_history.watermark_never_falls, refused, lambda e: vars(e).update(status=409, ask={"at": 0})
        )

    def test_a_watermark_that_stands_with_no_block_named(self) -> None:
        shown = self.honest.answers("status")[-1]

        def is_broken(later_s: float, **later: Json) -> bool:
            reply = shown.reply | {"watermark": {"block": 63, "settled_tip": 127}, "stalled": None}
            again = replace(shown, sent=shown.done + later_s, done=shown.done + later_s + 1, reply=reply | later)
            record = History(self.honest.setting, [replace(shown, reply=reply), again])
            return any(fault for _, fault in judge_history.stalls_explained(Case(record, self.chain)))

        self.assertTrue(is_broken(11))
        self.assertTrue(is_broken(11, stalled="W waits for block 128: it is not stored"))
        self.assertFalse(is_broken(11, stalled="W waits for block 64: it is not stored"))
        self.assertFalse(is_broken(11, incarnation=shown.reply["incarnation"] + 1))
        self.assertFalse(is_broken(9))

    def test_an_answer_that_changes_in_a_minor_field(self) -> None:
        self.caught(judge_history.same_answer_again, "holdings", lambda e: add_one(e.reply["undecoded"], "tokens"))

    def test_an_answer_that_is_wrongly_final_or_so_far(self) -> None:
        judged = [entry for entry, _ in judge_answers.finality(Case(self.honest, self.chain))]
        sorts = {(entry.kind, "cursor" in entry.ask, entry.reply["final"]): entry for entry in judged}
        self.assertLessEqual({(kind, False, it) for kind in ("holdings", "sql") for it in (False, True)}, sorts.keys())
        for victim in sorts.values():
            self.caught_in(judge_answers.finality, victim, lambda e: e.reply.update(final=not e.reply["final"]))
            self.caught_in(judge_answers.finality, victim, lambda e: e.reply.pop("final"))

    def test_a_final_answer_that_changes_at_a_later_bound(self) -> None:
        final = next(e for e in self.honest.answers("sql") if e.reply["final"] and "query" in e.ask.get("note", {}))
        changes: list[history.Json] = [{}, {"rows": [["another"]]}, {"warnings": ["Negative balances: 1."]}]
        for change in changes:
            later = replace(final, reply=final.reply | {"block": final.reply["block"] + 64} | change)
            self.assertEqual(bool(self.faults(judge_answers.finality, [final, later])), bool(change))

    def test_a_limit_past_the_bound_that_is_answered(self) -> None:
        refused = next(e for e in self.honest.entries if "past_bound" in e.ask.get("note", {}) and e.status == 400)
        self.assertTrue(self.faults(judge_answers.refusals, [replace(refused, status=200, reply={"rows": [[0]]})]))

    def test_a_file_that_names_only_its_bound(self) -> None:
        self.caught(
            judge_answers.sql,
            "csv",
            lambda e: e.reply.update(last_read=e.reply["block"]),
            lambda e: e.reply["last_read"] < e.reply["block"],
        )

    def test_a_lost_import_or_abi(self) -> None:
        self.caught(judge_history.registries_survive, "funds", lambda e: e.reply.update(funds_version=1))
        self.caught(judge_history.registries_survive, "status", lambda e: e.reply.update(funds_version=1))
        self.caught(judge_history.registries_survive, "abis", lambda e: e.reply.update(abis=[]))

    def test_a_version_whose_number_is_given_again(self) -> None:
        first = self.honest.answers("import")[0].reply["funds_version"]
        self.caught(judge_history.versions_stand, "import", lambda e: e.reply.update(funds_version=first))
        self.caught(judge_history.versions_stand, "funds", lambda e: add_one(e.reply["funds"][0], "wallets"))
        self.caught(judge_history.versions_stand, "abis", lambda e: e.reply["abis"][-1].update(name="other"))

    def test_a_late_import_that_is_made(self) -> None:
        late = self.honest.of("late_import")[-1]
        self.caught_in(judge_history.late_changes, late, lambda e: setattr(e, "status", 200))

    def test_an_edit_that_is_lost_or_comes_back(self) -> None:
        def faults(*later: Request) -> str:
            return self.faults(judge_edits.edits_are_kept, in_turn(edit("A", 2), edit("b", 3), edited("Ab", 3), *later))

        self.caught(judge_edits.edits_are_kept, "edited", lambda e: e.reply["rows"].clear())
        self.assertIn("has lost", faults(edit("c", 4), edit("d", 5), edited("Abd", 5)))
        self.assertIn("has lost", faults(edit("c"), edited("Abc", 4), edited("Ab", 5)))
        self.assertIn("has lost", faults(edit("C", 4), edited("Ab", 5)))
        self.assertIn("were refused", faults(edit("c", status=503), edited("Abc", 4)))
        self.assertIn("2 replacements", faults(edit("C", 4), edited("AbC", 4)))
        self.assertIn("had removed", faults(edit("C", 4), edit("b"), edited("Cb", 5)))
        for wallets in ("Ab", "Abc", "D", "Dc"):
            self.assertEqual(faults(edit("c"), edit("D"), edited(wallets, 5)), "")

    def test_edits_that_do_not_take_turns(self) -> None:
        def faults(*later: Request) -> str:
            return self.faults(judge_edits.edits_take_turns, in_turn(edit("A", 2), edit("b", 3), *later))

        self.assertIn("same revision", faults(edit("c", 4, revision="b")))
        self.assertIn("same revision", faults(edit("c", revision="b"), edited("Abc", 4)))
        self.assertIn("undone", faults(edit("C", 4), edit("b", 4)))
        self.assertEqual(faults(edit("c", revision="b"), edit("D"), edit("b", 3)), "")

    def test_a_wrong_outcome_of_a_change(self) -> None:
        for state, other in (("made", "unknown"), ("unknown", "made")):
            self.caught(
                judge_edits.change_outcomes,
                "outcome",
                lambda e, other=other: e.reply.update(state=other),
                lambda e, state=state: state in e.traits,
            )

    def test_a_period_that_is_lost_changed_or_closed_again(self) -> None:
        listing = self.honest.answers("periods")[-1]
        self.caught_in(judge_periods.periods_stand, listing, lambda e: e.reply["periods"].clear())
        self.caught(judge_periods.periods_stand, "restatements", lambda e: add_one(e.reply["period"], "until_block"))
        self.caught(judge_periods.periods_stand, "close_again", lambda e: setattr(e, "status", 200), lambda e: True)

    def test_a_close_that_lacks_an_earlier_change_or_has_nobody_s_terms(self) -> None:
        ask: Ask = {"name": "FY", "at": 9}

        def faults(repeat: int = 503, **terms: int) -> str:
            period = {"name": "FY", "from_block": 0, "block": 9} | dict.fromkeys(judge_periods.VERSIONS, 2) | terms
            changes: list[Request] = [("import", {"body": ""}, {"funds_version": 2})]
            changes += [("add_abi", {}, {"decoder_version": 2}), ("close", ask, period)]
            again = "close", ask | {"note": {"part": "repeat"}}, repeat
            return self.faults(judge_periods.closes, in_turn(*changes, again))

        self.assertEqual(faults(), "")
        self.assertIn("funds_version", faults(funds_version=1))
        self.assertIn("decoder_version", faults(decoder_version=1))
        self.assertIn("nobody closed", faults(block=8))
        self.assertIn("got 400", faults(repeat=400))

    def test_a_period_that_is_answered_under_other_terms(self) -> None:
        self.caught(judge_periods.period_bounds, "holdings", lambda e: add_one(e.reply, "funds_version"))
        self.caught(judge_periods.period_bounds, "statement", lambda e: add_one(e.reply, "from_block"))

    def test_a_restatement_that_is_missed_or_wrong(self) -> None:
        restated = [entry for entry in self.honest.answers("restatements") if "rows" in entry.traits][-1]
        self.caught_in(judge_periods.restatements, restated, lambda e: e.reply["restatements"].pop())
        self.caught_in(judge_periods.restatements, restated, lambda e: add_one(e.reply["restatements"][0], "closed"))

    def test_an_entry_of_a_register_that_is_lost_or_made_twice(self) -> None:
        promise = judge_breaks.entries_are_made_once
        approved = self.honest.answers("approve")[0].ask["subject"]

        def row(listing: Entry) -> Json:
            return next(row for row in listing.reply["breaks"] if row["id"] == approved)

        self.caught(promise, "breaks", lambda e: row(e).update(state="explained", version=2, approved_by=None))
        self.caught(promise, "breaks", lambda e: add_one(row(e), "version"))
        self.caught(promise, "registers", lambda e: add_one(e.reply["registers"][0], "runs"))

    def test_a_repeated_save_may_be_as_old_as_its_first_attempt_and_no_older(self) -> None:
        def at(number: int) -> Json:
            return {"block": number, "funds_version": number}

        def faults(change_id: str, saved_at: int) -> list[int]:
            first = ("save_run", {"change_id": "a"}, history.NO_REPLY)
            again = ("save_run", {"change_id": change_id}, at(saved_at))
            entries = in_turn(("holdings", {}, at(5)), first, ("holdings", {}, at(9)), again)
            case = Case(History(self.honest.setting, entries), self.chain)
            promises = judge_history.watermark_never_falls, judge_history.registries_survive
            return [sum(fault is not None for _, fault in promise(case)) for promise in promises]

        self.assertEqual([faults("a", 5), faults("a", 4), faults("b", 5)], [[0, 0], [1, 1], [1, 1]])

    def test_a_repeated_abi_that_makes_a_version(self) -> None:
        self.caught(judge_history.repeats_are_harmless, "add_abi_again", lambda e: add_one(e.reply, "decoder_version"))

    def test_a_lost_key_or_a_retired_one_in_use(self) -> None:
        self.caught(judge_history.signing_keys, "keys", lambda e: e.reply["cluster_keys"].pop())
        first = self.honest.setting["cluster_key"]
        self.caught(judge_history.signing_keys, "certificate", lambda e: e.reply.update(cluster_key=first))

    def test_keys_that_lack_the_one_in_the_cluster_s_file(self) -> None:
        stranger = History(self.honest.setting | {"cluster_key": WRONG_HASH}, self.honest.entries)
        self.assertTrue(any(fault for _, fault in judge_history.signing_keys(Case(stranger, self.chain))))

    def test_tokens(self) -> None:
        self.caught(judge_history.tokens, "me", lambda e: setattr(e, "status", 200), lambda e: e.status == 401)
        self.caught(judge_history.tokens, "me", lambda e: setattr(e, "status", 401))

    def test_a_session_that_outlives_its_end_or_is_lost(self) -> None:
        for end in self.honest.answers("logout", "sign_out")[:2]:
            probes = [e for e in self.honest.of("session") if e.ask["note"]["person"] == end.ask["note"]["person"]]
            self.assertTrue(probes)
            for probe in {probe.ask["note"]["gave"]: probe for probe in probes}.values():
                self.caught_in(judge_sign_in.sessions, probe, lambda e: setattr(e, "status", 200))
        self.caught(judge_sign_in.sessions, "session", lambda e: setattr(e, "status", 401))
        self.assertIn("had ended", self.faults(judge_sign_in.sessions, self.with_upheavals()))

    def test_rights_that_a_group_does_not_have(self) -> None:
        self.caught(judge_sign_in.group_rights, "session", lambda e: e.reply.update(funds=None))
        self.caught(judge_sign_in.group_rights, "session", lambda e: e.reply.update(role="admin"))

        def meets_no_change(probe: Entry) -> bool:
            changes = self.honest.of("set_sign_in")
            return probe.answered and all(change.done < probe.sent or probe.done < change.sent for change in changes)

        self.caught(judge_sign_in.group_rights, "session", lambda e: e.reply.update(funds=[]), meets_no_change)
        for kind in ("session_holdings", "finish_login"):
            self.caught(judge_sign_in.group_rights, kind, lambda e: setattr(e, "status", 200), lambda e: not e.answered)

    def with_upheavals(self) -> list[Entry]:
        """The record, as if the cluster had been restored and had lost n3 after the first examination."""

        def changed(entry: Entry) -> Entry:
            if entry.kind == "users":
                return replace(entry, reply={"users": [*entry.reply["users"], {"name": "recovery"}]})
            nodes = [node for node in entry.reply["nodes"] if node["name"] != "n3"]
            return replace(entry, reply=entry.reply | {"nodes": nodes})

        moment = self.examination.entries[-1].done
        status = replace(self.honest.answers("status")[-1], sent=moment, done=moment)
        later = {e.sent for e in self.honest.answers("users", "status") if e.sent > moment and not e.user}
        return [status, *(changed(entry) if entry.sent in later else entry for entry in self.honest.entries)]

    def test_an_upheaval_that_did_not_happen_or_lost_something(self) -> None:
        entries = self.with_upheavals()
        revoked = self.examination.answers("revoke")[0].ask["subject"]
        answer = self.examination.answers("statement")[0]
        last = {entry.kind: entry for entry in entries if entry.answered}
        forgeries = [
            replace(answer, sent=entries[-1].sent, done=entries[-1].done, reply=answer.reply | {"lines": None}),
            *(replace(last[kind], reply={rows: []}) for kind, rows in judge_upheavals.GROWING.items()),
            replace(last["users"], reply={"users": [{"name": "recovery"}]}),
            replace(last["users"], reply={"users": [*last["users"].reply["users"], {"name": revoked}]}),
        ]
        for promise in UPHEAVALS.values():
            self.assertIn("UNTESTED", report(Case(self.honest, self.chain), promise)[1])
            self.assertTrue(*report(Case(History(self.honest.setting, entries), self.chain), promise))
            for forged in forgeries:
                self.assertTrue(self.faults(promise, [*entries, forged]), forged.kind)
        returned = replace(last["status"], reply=entries[0].reply)
        self.assertIn("listed again", self.faults(judge_upheavals.members, [*entries, returned]))

    def test_a_leak(self) -> None:
        self.caught(judge_history.fund_limits, "me", lambda e: e.reply.update(funds=list(self.honest.setting["funds"])))

    def test_an_emptied_query_log(self) -> None:
        fullest = max(self.honest.answers("log"), key=lambda e: len(e.reply["entries"]) * ("user" in e.ask))
        self.caught_in(judge_history.query_log, fullest, lambda e: e.reply.update(entries=[]))

    def test_a_named_loss_is_no_excuse(self) -> None:
        fullest = max(self.honest.answers("log"), key=lambda e: len(e.reply["entries"]) * ("user" in e.ask))
        losses = [LOSS]
        self.caught_in(judge_history.query_log, fullest, lambda e: e.reply.update(entries=[], losses=losses))

    def test_where_losses_are_allowed_one_excuses_only_its_own_time_and_nothing_that_was_archived(self) -> None:
        def is_broken(has_backups: bool = False, **otherwise: str | None) -> bool:
            emptied = {"entries": [], "losses": [LOSS | otherwise]}
            entries = [replace(e, reply=emptied) if e.kind == "log" else e for e in self.honest.entries]
            entries = [e for e in entries if has_backups or e.kind != "backup"]
            case = Case(History(self.honest.setting, entries), self.chain, allows_named_losses=True)
            return any(fault for _, fault in judge_history.query_log(case))

        self.assertFalse(is_broken())
        self.assertTrue(is_broken(until="2001-01-01T00:00:00Z"))
        self.assertTrue(is_broken(has_backups=True))
        self.assertTrue(is_broken(since=None))
        self.assertTrue(is_broken(error="round 7 of the query log is damaged or absent"))

    def test_one_examination_tests_every_promise_that_needs_no_last_listing(self) -> None:
        case = Case(self.examination, self.chain)
        left = {promise.__name__ for promise in PROMISES + SIGN_IN if not report(case, promise)[0]}
        by_listings = {"undecoded", "unexplained", "tokens_rules", "query_log", "admin_log", "log_windows"}
        self.assertEqual(left - {"stalls_explained", "heals"}, by_listings)

    def test_a_log_with_an_entry_repeated_or_lost(self) -> None:
        self.caught(judge_history.admin_log, "log", lambda e: e.reply["entries"].append(e.reply["entries"][0]))
        self.caught(judge_history.log_windows, "log", lambda e: e.reply["entries"].pop())

    def test_an_internal_error(self) -> None:
        self.caught_in(judge_history.clean_errors, self.honest.of("sql")[-1], lambda e: setattr(e, "status", 500))

    def test_a_busy_node_that_names_no_wait(self) -> None:
        busy = {"error": {"code": "unavailable", "message": judge_history.BUSY}}
        self.caught_in(
            judge_history.clean_errors, self.honest.of("sql")[-1], lambda e: vars(e).update(status=503, reply=busy)
        )

    def test_a_file_left_short_of_copies(self) -> None:
        self.caught(judge_history.heals, "status", lambda e: e.reply.update(under_replicated=1))
