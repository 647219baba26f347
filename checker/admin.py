"""An admin who changes funds, ABIs, users and the signing key, and tries each user's token on other people's funds."""

import json
import time

from checker.analyst import GivesUp, Shared, Visitor
from checker.client import Client, User
from checker.history import Ask

FUNDS = 4
"""Few, so that most imports are corrections."""
MANY_FUNDS = 70
"""Enough to have a small cluster's index written anew, and not patched."""
MOST_ABIS = 5
"""Each costs the cluster a pass over all of its events."""
FIRST_USERS = 20
SECONDS_PER_USER = 3.0
"""After the first, users come slowly, so that a long run still has some to revoke and its end is not all about them."""
NEEDED_REPLIES = {
    *((kind, 200) for kind in ("add_abi_again", "import", "rotate_key", "add_user", "revoke")),
    ("late_import", 503),
    ("holdings", 401),
    ("holdings", 403),
}


class Admin(Visitor):
    """`tag` keeps this run's names apart from those of other runs on the same cluster."""

    def __init__(self, client: Client, shared: Shared, seed: str, tag: str) -> None:
        super().__init__(client, shared, seed)
        self.tag = tag
        self.users: list[tuple[User, str]] = []
        self._given_funds = list(shared.funds)
        self._abis = self._names = 0
        self._last_abi: Ask = {}
        self._began = time.monotonic()

    def step(self) -> None:
        steps = [self.import_fund, self.import_many, self.add_abi, self.add_user, self.revoke, self.list_registry]
        self.random.choices([*steps, self.rotate_key, self.impersonate], [3, 0.1, 0.3, 1, 0.4, 2, 0.5, 12])[0]()

    def change_everything(self, gives_up: GivesUp) -> None:
        """Makes each kind of change, since some are drawn so seldom that a short record may lack them."""
        self.client.replies.clear()
        has_asked, began = False, time.monotonic()
        while True:
            for step in (self.add_abi, self.import_fund, self.rotate_key, self.add_user, self.revoke, self.add_user):
                step()
            for user, fund in self.users[-1:]:
                has_asked |= self.call("holdings", {"fund": fund}, user).answered
                self.call("holdings", {"fund": self._fund(0)}, user)
            if (has_asked and NEEDED_REPLIES.issubset(self.client.replies)) or gives_up(began):
                return

    def import_fund(self) -> None:
        """Also sends another file for the fund, as if that had been held up on its way until after the import."""
        number, before = self.random.randrange(FUNDS), self.call("revision", {})
        if self._import([number]) and before.answered:
            self.call("late_import", {"body": self._file([number])} | before.reply)

    def correct_first_fund(self) -> str | None:
        """Gives its name, if the import was acknowledged."""
        return self._fund(0) if self._import([0]) else None

    def import_many(self) -> None:
        self._import(list(range(MANY_FUNDS)))

    def _fund(self, number: int) -> str:
        return f"audit-{self.tag}-{number}"

    def _file(self, numbers: list[int]) -> str:
        rows = (f"{self._fund(number)},{row}\n" for number in numbers for row in self._holds())
        return "fund,wallet,from_block,to_block\n" + "".join(rows)

    def _import(self, numbers: list[int]) -> bool:
        funds, is_made = list(map(self._fund, numbers)), self.call("import", {"body": self._file(numbers)}).answered
        if is_made:
            self.shared.funds += [fund for fund in funds[: FUNDS + 1] if fund not in self.shared.funds] * 3
            self.drill(funds[0])
        return is_made

    def _holds(self) -> list[str]:
        # A wallet that is never repeated makes each import a change, and so a version of its own.
        rows = [f"0x{self.random.randbytes(20).hex()},0,"]
        wallets = self.random.choices(self.shared.wallets, k=5)
        for wallet in self.random.choices(wallets, k=self.random.randint(1, 8)):
            start = self.random.choice([0, self.block(), self.shared.watermark + self.random.randrange(200)])
            end = self.random.choice(["", start + 1, start + 1 + self.block()])
            # Unquoted, `1,688` could be one number, and is refused.
            could_be_one = 0 < start < 1000 and len(str(end)) == 3
            rows.append(f'{wallet},"{start}",{end}' if could_be_one else f"{wallet},{start},{end}")
        return rows

    def add_abi(self) -> None:
        first = self.shared.deposit_version is None
        if self._abis == MOST_ABIS:
            self.call("add_abi_again", self._last_abi)
            return
        event = "Deposit" if first else f"Audit{self.tag}n{self._abis}"
        inputs = [
            {"name": "account", "type": "address", "indexed": True},
            {"name": "amount", "type": "uint256", "indexed": False},
        ]
        abi = [{"type": "event", "name": event, "inputs": inputs, "anonymous": False}]
        entry = self.call("add_abi", {"name": event.lower(), "body": json.dumps(abi)})
        if entry.answered:
            self._last_abi = entry.ask | {"note": {"version": entry.reply["decoder_version"]}}
            self.call("add_abi_again", self._last_abi)
            self._abis += 1
            if first:
                self.shared.deposit_version = entry.reply["decoder_version"]

    def add_user(self) -> None:
        if len(self.users) >= FIRST_USERS + (time.monotonic() - self._began) / SECONDS_PER_USER:
            return
        self._names += 1
        name, fund = f"analyst-{self.tag}-{self._names}", self.random.choice(self._given_funds)
        entry = self.call("add_user", {"subject": name, "body": json.dumps({"role": "analyst", "funds": [fund]})})
        if entry.answered:
            self.users.append((User(name, entry.reply["token"]), fund))

    def revoke(self) -> None:
        if self.users:
            user, fund = self.random.choice(self.users)
            self.call("revoke", {"subject": user.name})
            self.call("holdings", {"fund": fund}, user)

    def list_registry(self) -> None:
        self.call(self.random.choice(["funds", "abis", "keys"]), {})

    def rotate_key(self) -> None:
        self.call("rotate_key", {})

    def impersonate(self) -> None:
        if not self.users:
            return
        user, own = self.random.choice(self.users)
        fund = self.random.choice([own, self.random.choice([*self.shared.funds, "no-such-fund"])])
        books = f"fund,token,amount\n{fund},0x{'1' * 40},1\n"
        questions: list[tuple[str, Ask]] = [(kind, {"fund": fund}) for kind in ("holdings", "statement", "certificate")]
        questions += [("movements", {"fund": fund, "limit": 5}), ("reconcile", {"fund": fund, "body": books})]
        for kind in ("sql", "pg"):
            questions.append((kind, {"sql": f"select count(*) from holdings('{fund}')", "note": {"fund": fund}}))
            questions.append((kind, {"sql": "select distinct fund from funds"}))
        questions += [("holdings", {"fund": own}), (self.random.choice(["funds", "status", "users", "log"]), {})]
        self.call(*self.random.choice(questions), user)
