"""Two people who explain and approve a register's breaks in turn, and whose requests come twice or late."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from checker.analyst import GivesUp
from checker.client import User
from checker.history import Ask
from checker.team import MOST_LAG_S, Team

BREAKS = 500
"""Each is signed off once, so no request is refused for the state of its break."""


class SignOff:
    def __init__(self, team: Team, fund: str, tag: str) -> None:
        self._team, self._register = team, f"books-{tag}"
        rows = "".join(f"{fund},0x{team.random.randbytes(20).hex()},1\n" for _ in range(BREAKS))
        self._run = self._change({"save": self._register, "unit": "base", "body": f"fund,token,amount\n{rows}"})
        self._ids: list[str] = []
        self._taken = 0
        self._last: Ask | None = None

    def readings(self) -> list[tuple[str, Ask]]:
        """The questions that show all that has been done."""
        listing: Ask = {"register": self._register, "limit": max(self._taken, 1)}
        return [("registers", {}), ("breaks", listing)] if self._ids else []

    def examine(self, gives_up: GivesUp) -> None:
        began = time.monotonic()
        while not self.step() and not gives_up(began):
            self._team.pause()

    def step(self) -> bool:
        """Tells whether a break has been signed off, and the register has been read."""
        if not self._team.admins or not self._is_saved():
            return False
        is_approved = self._taken == BREAKS
        if not is_approved:
            subject, self._taken = self._ids[self._taken], self._taken + 1
            explanation = self._change({"subject": subject, "body": json.dumps({"note": f"about {subject}"})})
            if self._twice("explain", explanation):
                is_approved = self._twice("approve", self._change({"subject": subject}), self._team.admins[0])
            if self._last:
                self._send("explain", self._last)
            self._last = explanation
        return all([is_approved, *(self._send(*reading) for reading in self.readings())])

    def _is_saved(self) -> bool:
        if not self._ids and self._twice("save_run", self._run):
            team, ask = self._team, {"register": self._register, "limit": BREAKS}
            if (listing := team.client.call(team.node(), "breaks", ask)).answered:
                self._ids = [row["id"] for row in listing.reply["breaks"]]
        return bool(self._ids)

    def _change(self, ask: Ask) -> Ask:
        return ask | {"change_id": self._team.random.randbytes(16).hex()}

    def _send(self, kind: str, ask: Ask, user: User | None = None) -> bool:
        return self._team.client.call(self._team.node(), kind, ask, user).answered

    def _twice(self, kind: str, ask: Ask, user: User | None = None) -> bool:
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(self._send, kind, ask, user)
            time.sleep(self._team.random.uniform(0, MOST_LAG_S))
            return any([self._send(kind, ask, user), first.result()])
