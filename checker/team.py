"""Several admins who change one fund at once, and whose requests come twice or late."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar

from checker.analyst import GivesUp, Shared, Visitor
from checker.client import Client, User
from checker.history import Ask, Entry

ADMINS = 3
TURNS = 6
"""How many additions each admin tries in a round. Most are overtaken."""
MOST_LAG_S = 0.02
"""Of a request's second copy. It is short, so that the first often still waits for the archive."""
PARTS = {"tie", "twice", "late", "made", "unknown", "read"}

Result = TypeVar("Result")


class Edit(NamedTuple):
    admin: User
    attempts: list[Entry]

    @property
    def is_made(self) -> bool:
        return any(attempt.answered for attempt in self.attempts)


class Team(Visitor):
    """Each edit has a wallet that no other has. It adds that to the fund, or replaces the fund's wallets by it."""

    def __init__(self, client: Client, shared: Shared, seed: str, tag: str) -> None:
        super().__init__(client, shared, seed)
        self.admins: list[User] = []
        self._tag, self._names, self._fund = tag, 0, f"audit-{tag}joint-0"
        self.reading: Ask = {"sql": f"select wallet from funds where fund = '{self._fund}' order by wallet"}
        self._made: list[Edit] = []

    def examine(self, gives_up: GivesUp) -> None:
        began, lacking = time.monotonic(), set(PARTS)
        while lacking and not gives_up(began):
            lacking -= self.contest()

    def together(self, work: Callable[[User], Result]) -> list[Result]:
        with ThreadPoolExecutor(ADMINS) as pool:
            return list(pool.map(work, self.admins))

    def contest(self) -> set[str]:
        """Plays one round, and tells which of `PARTS` it has put to the test."""
        if not self._is_complete() or not (opening := self._edit(self.admins[0], "twice", False)).is_made:
            return set()
        late = [self._send(edit.admin, edit.attempts[0].ask, "late") for edit in self._made[:1] + self._made[-1:]]
        revision = self.revision()
        tie = self.together(lambda admin: self._edit(admin, "tie", admin != self.admins[0], revision))
        turns = self.together(lambda admin: [self._edit(admin, "twice", True) for _ in range(TURNS)])
        edits = [edit for edit in sum(turns, [opening, *tie]) if edit.attempts]
        self._made += [edit for edit in edits if edit.is_made]
        tested = {
            "read": self.call("edited", self.reading).answered,
            "late": any(attempt.turned_away for attempt in late),
            "tie": revision and any(edit.is_made for edit in tie),
            "twice": any(edit.is_made for own in turns for edit in own),
            "made": self._ask_outcome([edit for edit in edits if edit.is_made]),
            "unknown": self._ask_outcome([edit for edit in edits if all(it.turned_away for it in edit.attempts)]),
        }
        return {part for part, is_tested in tested.items() if is_tested}

    def _is_complete(self) -> bool:
        """First tries to add the admins who are lacking."""
        for _ in range(ADMINS - len(self.admins)):
            self._names += 1
            name = f"admin-{self._tag}-{self._names}"
            if (entry := self.call("add_admin", {"subject": name, "body": json.dumps({"role": "admin"})})).answered:
                self.admins.append(User(name, entry.reply["token"], is_listed_analyst=False))
        return len(self.admins) == ADMINS

    def revision(self) -> str | None:
        entry = self.client.call(self.node(), "revision", {})
        return entry.reply["revision"] if entry.answered else None

    def _edit(self, admin: User, part: str, adds: bool, revision: str | None = None) -> Edit:
        """Sends a new edit twice. The last admin gives no `Change-Id`."""
        if not (revision := revision or self.revision()):
            self.pause()
            return Edit(admin, [])
        ask: Ask = {"body": f"fund,wallet\n{self._fund},0x{self.random.randbytes(20).hex()}\n", "revision": revision}
        if adds:
            ask["add"] = True
        if admin != self.admins[-1]:
            ask["change_id"] = self.random.randbytes(16).hex()
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(self._send, admin, ask, part)
            time.sleep(self.random.uniform(0, MOST_LAG_S))
            return Edit(admin, [self._send(admin, ask, part), first.result()])

    def _send(self, admin: User, ask: Ask, part: str) -> Entry:
        return self.client.call(self.node(), "edit", ask | {"note": {"part": part}}, admin)

    def _ask_outcome(self, edits: list[Edit]) -> bool:
        ids = [edit.attempts[0].ask["change_id"] for edit in edits if edit.admin != self.admins[-1]]
        return bool(ids) and self.call("outcome", {"subject": ids[-1]}).answered
