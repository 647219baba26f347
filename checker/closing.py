"""Admins who close one period at once, each on other terms, between two corrections of a fund."""

import time

from checker.admin import Admin
from checker.analyst import GivesUp
from checker.client import User
from checker.examination import Examiner
from checker.history import Ask, Entry
from checker.team import ADMINS, Team


class Closing:
    def __init__(self, admin: Admin, team: Team) -> None:
        self._admin, self._team, self._names = admin, team, 0

    def examine(self, examiner: Examiner, gives_up: GivesUp) -> None:
        """Closes periods until one is restated. No correction restates one that ends before the wallets' events."""
        began = time.monotonic()
        while not ((subject := self.contest()) and examiner.examine_a_period(subject)):
            if gives_up(began):
                return

    def contest(self) -> Ask | None:
        """Gives the period and the fund, if the close and its repeat have succeeded and a rival has been refused."""
        team = self._team
        if len(team.admins) < ADMINS or not (fund := self._admin.correct_first_fund()):
            return None
        self._names += 1
        name = f"FY-{self._admin.tag}-{self._names}"
        closes = team.together(lambda admin: (admin, self._close(admin, name)))
        winners = [(admin, close) for admin, close in closes if close and close.answered]
        if not winners:
            return None
        subject, (admin, close) = {"period": name, "fund": fund}, winners[0]
        team.shared.periods.append(subject)
        self._admin.correct_first_fund()
        repeat = team.call("close", close.ask | {"note": {"part": "repeat"}}, admin)
        terms = {"name": name, "at": close.reply["block"] - 1, "decoder_version": close.reply["decoder_version"]}
        rival = team.call("close_again", terms)
        return None if repeat.undecided or rival.undecided else subject

    def _close(self, admin: User, name: str) -> Entry | None:
        team = self._team
        if not (revision := team.revision()):
            return None
        at = max(team.block(), 1)
        ask: Ask = {"name": name, "at": at, "revision": revision}
        if team.random.random() < 0.7:
            ask["after"] = team.random.randrange(at)
        close = team.call("close", ask, admin)
        # While the newest ABI is being applied, only a close that names an earlier version is made.
        if close.code == "not_ready" and (status := team.call("status", {})).answered:
            return team.call("close", ask | {"decoder_version": status.reply["decoder_version"]}, admin)
        return close
