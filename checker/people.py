"""People who sign in through a provider, whose group's rights change, and who sign out or are signed out."""

import json
import time
from collections.abc import Callable
from typing import NamedTuple

from checker.analyst import GivesUp
from checker.client import User
from checker.history import Ask, Entry
from checker.provider import CLIENT_ID, Provider

GROUP = "auditors"
REDIRECT = {"redirect_uri": "http://127.0.0.1:7399/callback"}
STRANGER = User("", "", is_listed_analyst=False)
A_DAY_S = 86_400
"""Of the provider's word and of a password, so that no session ends by the clock."""

Call = Callable[[str, Ask, User | None], Entry]


class Holder(NamedTuple):
    """The holder of a session's token or of a password. `note` names the `person`, and the kind that `gave` it."""

    user: User
    note: Ask


class People:
    def __init__(self, provider: Provider, funds: list[str], tag: str) -> None:
        self._provider, self._funds, self._tag = provider, (funds[0], funds[-1]), tag
        self._names = 0
        self._holders: list[Holder] = []

    def probes(self, holders: list[Holder] | None = None) -> list[tuple[str, Ask, User]]:
        """The questions that show what each token is worth, by default of all so far."""
        questions: list[tuple[str, Ask]] = [("session", {}), ("session_holdings", {"fund": self._funds[0], "limit": 1})]
        return [(kind, ask | {"note": it.note}, it.user) for it in holders or self._holders for kind, ask in questions]

    def examine(self, insist: Call, gives_up: GivesUp) -> None:
        began = time.monotonic()
        while not self._come_and_go(insist) and not gives_up(began):
            pass

    def _come_and_go(self, insist: Call) -> bool:
        """Fails if a session was lost before the archive had it."""

        def probe() -> bool:
            return 401 not in [insist(*question).status for question in self.probes(holders)]

        self._allow(insist, self._funds[1])
        self._sign_in(insist, "outsiders")
        people = [holder for _ in range(3) if (holder := self._sign_in(insist, GROUP))]
        if len(people) < 3:
            return False
        leaver, dismissed, _ = people
        password = self._keep(insist("password", {"minutes": A_DAY_S // 60, "note": leaver.note}, leaver.user))
        if not password:
            return False
        holders = [*people, password]
        self._allow(insist, self._funds[0])
        if not probe():
            return False
        insist("logout", {"note": leaver.note}, leaver.user)
        insist("sign_out", {"subject": dismissed.user.name, "note": dismissed.note}, None)
        self._allow(insist, self._funds[1])
        probe()
        return True

    def _allow(self, insist: Call, fund: str) -> None:
        settings = {"issuer": self._provider.issuer, "client_id": CLIENT_ID, "revocation_seconds": A_DAY_S}
        body = json.dumps(settings | {"groups": {GROUP: {"role": "analyst", "funds": [fund]}}})
        insist("set_sign_in", {"body": body, "note": {"fund": fund}}, None)

    def _sign_in(self, insist: Call, group: str) -> Holder | None:
        self._names += 1
        person = f"person-{self._tag}-{self._names}@firm.example"
        if not (started := insist("login", dict(REDIRECT), STRANGER)).answered:
            return None
        ask = {
            "code": self._provider.authorize(started.reply["url"], person, group),
            "verifier": started.reply["verifier"],
        }
        return self._keep(
            insist("finish_login", ask | REDIRECT | {"note": {"person": person, "part": group}}, STRANGER)
        )

    def _keep(self, entry: Entry) -> Holder | None:
        if not entry.answered:
            return None
        person = entry.ask["note"]["person"]
        user = User(person, entry.reply["token"], is_listed_analyst=False)
        self._holders.append(Holder(user, {"person": person, "gave": entry.kind}))
        return self._holders[-1]
