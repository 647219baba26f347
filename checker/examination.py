"""Puts each promise to the test by construction, where the other clients draw their questions by chance."""

import time
from collections.abc import Iterable
from itertools import cycle

from checker.analyst import Analyst, GivesUp, Shared, about_period, pinned
from checker.bookkeeper import PLANS, Bookkeeper
from checker.client import PATIENT_TIMEOUT_S, Client, User
from checker.history import Ask, Entry

LIGHT_QUERIES = ("raw_events", "balances_of_wallet", "counts_by_block")
"""One for each interface. The others may take longer than a starved node lives between two faults."""


class Examiner(Analyst):
    """Asks each question of one node after another until it is decided, or `gives_up` says so."""

    timeout = PATIENT_TIMEOUT_S

    def __init__(self, client: Client, shared: Shared, seed: str, gives_up: GivesUp) -> None:
        super().__init__(client, shared, seed)
        self._gives_up = gives_up

    def call(self, kind: str, ask: Ask, user: User | None = None) -> Entry:
        began = time.monotonic()
        while (entry := super().call(kind, ask, user)).undecided and not self._gives_up(began):
            pass
        if entry.undecided:
            self.client.give_up(entry)
        return entry

    def examine(self, queries: Iterable[str]) -> None:
        self.watermark()
        self._examine_a_fund()
        self.branch()
        self.cross_check(self.shared.watermark)
        self.overreach()
        for name, kind in zip(queries, cycle(["sql", "csv", "pg"])):
            began = time.monotonic()
            # A new ABI's table is refused until its version has taken over.
            while (ask := self.query(name)) and self.ask(kind, ask).status == 409 and not self._gives_up(began):
                pass
        for kind in ("funds", "abis", "keys"):
            self.call(kind, {})

    def examine_books(self) -> None:
        """Each time, those of the first fund that has enough."""
        bookkeeper = Bookkeeper(self.call, self.random)
        for fund in self.shared.funds:
            if bookkeeper.reconcile_transactions(fund, 0):
                break
        for fund in self.shared.funds:
            held = self.ask("holdings", {"fund": fund})
            if held.answered and all(bookkeeper.reconcile_with_policy(held, plan) for plan in PLANS):
                break

    def examine_a_period(self, subject: Ask) -> bool:
        """Tells whether any figure was restated."""
        replies = [self.call(*question) for question in about_period(subject)]
        return any({"restatements", "rows"} <= entry.traits for entry in replies)

    def _examine_a_fund(self) -> None:
        """The first that holds anything."""
        answers = (self.ask("holdings", {"fund": fund}) for fund in self.shared.funds)
        if not (held := next((entry for entry in answers if entry.answered and entry.reply["holdings"]), None)):
            return
        fund, block = held.ask["fund"], held.reply["block"]
        self.call("holdings", pinned(held))
        self.ask("statement", {"fund": fund, "at": block})
        for kind in ("movements", "wallets", "unexplained"):
            self.ask(kind, {"fund": fund, "at": block, "limit": 60})
        self.reconcile_with(held)
        self.call("certificate", {"fund": fund, "at": block})
        self.call("certificate", {"fund": fund, "kind": "statement", "after": 1, "at": 1})
        if (earlier := self.ask("holdings", {"fund": fund, "at": block // 2})).answered:
            self.ask("holdings", {"fund": fund, "at": earlier.reply["time"]})
