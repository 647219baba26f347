"""An analyst who asks every kind of question of random nodes, and asks earlier ones again."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta, timezone

from checker.bookkeeper import PLANS, Bookkeeper
from checker.client import Client, User
from checker.history import Ask, Entry, Json
from checker.queries import BRANCH, FAR_BLOCK, INDEX_AGAINST_EVENTS, PAST_WATERMARK, QUERIES, WIDE

PINS: tuple[str, ...] = ("funds_version", "decoder_version")
PAGES_PER_WALK = 8
TRIES_PER_PAGE = 10
PAUSE_S = 0.05
EPOCH = datetime.fromisoformat("1970-01-01T00:00Z")
DAY_MS = 86_400_000

GivesUp = Callable[[float], bool]
"""Whether to stop trying something that was first tried at that time."""


@dataclass
class Shared:
    """What the clients tell one another. They only assign and append, which needs no lock."""

    funds: list[str]
    wallets: list[str]
    watermark: int = 0
    deposit_version: int | None = None
    times: list[str] = field(default_factory=list)
    transfers: list[Json] = field(default_factory=list)
    """Rows of movements, which lead to tokens, transactions and wallets that are in no fund."""
    answers: list[Entry] = field(default_factory=list)
    periods: list[Ask] = field(default_factory=list)
    """Each closed `period`, with a `fund` that it has."""


class Visitor:
    """What analysts and admins have in common."""

    timeout: float | None = None

    def __init__(self, client: Client, shared: Shared, seed: str) -> None:
        self.client, self.shared, self.random = client, shared, random.Random(seed)

    def call(self, kind: str, ask: Ask, user: User | None = None) -> Entry:
        entry = self.client.call(self.node(), kind, ask, user, self.timeout)
        self.pause()
        return entry

    def node(self) -> str:
        return self.random.choice(self.client.uncrowded_nodes())

    def pause(self) -> None:
        time.sleep(PAUSE_S)

    def drill(self, fund: str) -> None:
        """Asks one node about one span in every way, so that what it keeps from one answer meets the next question."""
        node, at = self.node(), self.block()
        questions: list[tuple[str, Ask]] = [("holdings", {}), ("statement", {}), ("movements", {"limit": 7})]
        if at:
            after = self.random.randrange(at)
            questions += [("holdings", {"at": after}), ("statement", {"after": after})]
        for kind, ask in self.random.sample(questions, len(questions)):
            self.client.call(node, kind, {"fund": fund, "at": at} | ask)

    def block(self) -> int:
        """A certified block, often a recent one or one at a checkpoint's edge."""
        top = self.shared.watermark
        anywhere = self.random.randint(0, top)
        return self.random.choice(
            [anywhere, anywhere, anywhere // 64 * 64, anywhere | 63, max(0, top - anywhere % 130)]
        )


class Analyst(Visitor):
    def steps(self) -> list[Callable[[], None]]:
        steps = [self.watermark, self.holdings, self.statement, self.movements, self.pages, self.reconcile]
        steps += [self.by_wallet, self.certificate, self.branch, self.cross_check, self.overreach, self.closed_period]
        return [*steps, self.transactions, *[self.sql] * 5, *[self.repeat] * 2]

    def step(self) -> None:
        self.random.choice(self.steps())()

    def ask(self, kind: str, ask: Ask) -> Entry:
        entry = self.call(kind, ask)
        if entry.bounded and entry.reply["certified"]:
            self.shared.answers.append(entry)
            if "time" in entry.reply:
                self.shared.times.append(entry.reply["time"])
        return entry

    def bound(self, least: int = 0) -> Ask:
        near_tip = self.shared.watermark + self.random.randint(1, 90)
        choices: list[Ask] = [{}, {"provisional": True}, {"at": near_tip}, {"at": near_tip, "provisional": True}]
        choices += [{"at": max(least, self.block())}] * 3
        if self.shared.times and not least:
            choices += [{"at": self.moment()}] * 2
        return self.random.choice(choices)

    def moment(self) -> str:
        """A time at or just after a known block's, in some zone, or the day that it is in."""
        zone = timezone(timedelta(minutes=self.random.choice([0, 60, -480, 330, 765])))
        offset = timedelta(milliseconds=self.random.choice([0, 0, 1, 999, self.random.randrange(10**7)]))
        moment = (datetime.fromisoformat(self.random.choice(self.shared.times)) + offset).astimezone(zone)
        if self.random.random() < 0.4:
            return f"{moment.astimezone(UTC).date()}Z"
        return moment.isoformat(timespec="milliseconds")

    def lead(self) -> Json:
        """A transfer that some client has seen, or at first a made-up one."""
        nobody = {"sender": self.shared.wallets[0], "token": self.shared.wallets[0], "tx_hash": "0x" + "0" * 64}
        return self.random.choice(self.shared.transfers or [nobody])

    def wallet(self) -> str:
        return str(self.random.choice([self.random.choice(self.shared.wallets), self.lead()["sender"]]))

    def subject(self) -> Ask:
        return (
            {"wallet": self.wallet()} if self.random.random() < 0.3 else {"fund": self.random.choice(self.shared.funds)}
        )

    def period(self) -> Ask:
        after = self.block()
        return self.bound() if self.random.random() < 0.2 else {"after": after} | self.bound(after + 1)

    def watermark(self) -> None:
        entry = self.call("watermark", {})
        if entry.bounded:
            self.shared.watermark = max(self.shared.watermark, entry.reply["block"])

    def holdings(self) -> None:
        self.ask("holdings", self.subject() | self.bound())
        if self.random.random() < 0.3:
            self.drill(self.random.choice(self.shared.funds))

    def statement(self) -> None:
        self.ask("statement", self.subject() | self.period())

    def movements(self) -> None:
        self.walk("movements", self.subject() | self.page_size(), self.period())

    def closed_period(self) -> None:
        if self.shared.periods:
            self.call(*self.random.choice(about_period(self.random.choice(self.shared.periods))))

    def pages(self) -> None:
        ask, limit, token = self.subject(), self.page_size(), {"token": self.lead()["token"]}
        walks = [("holdings", ask | limit, self.bound()), ("statement", ask | limit, self.period())]
        walks += [("holdings", ask | token, self.bound()), ("statement", ask | token, self.period())]
        self.walk(*self.random.choice([*walks, ("unexplained", ask | limit, self.bound())]))

    def by_wallet(self) -> None:
        self.walk("wallets", {"fund": self.random.choice(self.shared.funds)} | self.page_size(), self.bound())

    def page_size(self) -> Ask:
        return {"limit": self.random.choice([1, 7, 60])}

    def walk(self, kind: str, ask: Ask, bound: Ask) -> None:
        """Asks any node for each page."""
        page = self.ask(kind, ask | bound)
        origin = page.answered and [page.reply["block_hash"], *(page.reply[name] for name in PINS)]
        is_final = page.answered and page.reply.get("final")
        orphanable = page.answered and not page.reply["certified"]
        for _ in range(PAGES_PER_WALK):
            if not page.answered or page.reply.get("next") is None:
                return
            self.shared.transfers += [row for row in page.reply.get("movements", [])[:2] if row.get("tx_hash")]
            following = ask | {
                "cursor": page.reply["next"],
                "note": {"orphanable": orphanable, "block": page.reply["block"], "of": origin, "final": is_final},
            }
            for _ in range(TRIES_PER_PAGE):
                if not (page := self.call(kind, following)).undecided:
                    break

    def reconcile(self) -> None:
        held = self.ask("holdings", {"fund": self.random.choice(self.shared.funds), "at": self.block()})
        if held.answered:
            self.reconcile_with(held)
            Bookkeeper(self.call, self.random).reconcile_with_policy(held, self.random.choice(list(PLANS)))

    def transactions(self) -> None:
        fund, after = self.random.choice(self.shared.funds), max(self.block() - 1, 0)
        Bookkeeper(self.call, self.random).reconcile_transactions(fund, after)

    def reconcile_with(self, held: Entry) -> None:
        fund = held.ask["fund"]
        books = {f"{row['token']},{row.get('token_id', '')}": int(row["amount"]) for row in held.reply["holdings"]}
        for asset in self.random.sample(sorted(books), min(len(books), self.random.randint(0, 3))):
            if change := self.random.choice([-1, 0, 1]):
                books[asset] += change
            else:
                del books[asset]
        books["0x" + self.random.randbytes(20).hex() + self.random.choice([",", ",0"])] = 1
        body = "fund,token,token_id,amount\n" + "".join(f"{fund},{asset},{amount}\n" for asset, amount in books.items())
        # A planted break can end in zeros, which would be refused as a spreadsheet's rounding.
        self.ask("reconcile", {"fund": fund, "at": held.reply["block"], "exact_digits": True, "body": body})

    def certificate(self) -> None:
        at = self.block()
        ask = self.subject() | {"at": at, "since": self.block() + 1}
        if at and self.random.random() < 0.5:
            ask |= {"kind": "statement", "after": self.random.randrange(at)}
        if self.shared.times and self.random.random() < 0.4:
            earlier, later = sorted((self.moment(), self.moment()), key=moment_ms)
            ask |= {"at": later} | ({"after": earlier} if "after" in ask else {})
        self.call("certificate", ask)

    def sql(self) -> None:
        if ask := self.query(self.random.choice(sorted(QUERIES))):
            ask |= self.bound(ask["note"]["last"] or 1)
            # PostgreSQL's notice shortens the hash, so there an orphan could not be told from a wrong answer.
            self.ask(self.random.choice(["sql", "csv"] if "provisional" in ask else ["sql", "csv", "pg", "pg"]), ask)

    def query(self, name: str) -> Ask | None:
        """None while its table has no ABI."""
        last = self.block()
        first = max(0, last - self.random.choice([0, 3, 100, 3000]))
        if name in WIDE:
            # Few spans, since the oracle takes long over each.
            stride = 1 << max(self.shared.watermark.bit_length() - 3, 0)
            first, last = 0, self.shared.watermark // stride * stride
        constants = {"first": first, "last": last, "wallet": self.wallet(), "tx": self.lead()["tx_hash"]}
        ask: Ask = {"sql": QUERIES[name][0].format(**constants), "note": {"query": name, **constants}}
        if name == "deposits":
            if self.shared.deposit_version is None:
                return None
            ask["decoder_version"] = self.shared.deposit_version
        return ask

    def branch(self) -> None:
        self.call(
            "sql", {"sql": BRANCH.format(first=self.shared.watermark), "provisional": True, "note": {"branch": True}}
        )

    def cross_check(self, at: int | None = None) -> None:
        at = at or self.shared.watermark + self.random.randint(1, 90)
        sql = INDEX_AGAINST_EVENTS.format(fund=self.random.choice(self.shared.funds), at=at)
        self.call("sql", {"sql": sql, "at": at, "provisional": True, "note": {"cross_check": True}})

    def overreach(self) -> None:
        ask = {"sql": self.random.choice(PAST_WATERMARK), "note": {"overreach": True, "block": FAR_BLOCK}}
        self.call(self.random.choice(["sql", "csv", "pg"]), ask)
        if last := self.block():
            sql, note = f"select count(*) from transfers where block <= {last}", {"past_bound": True}
            self.call(self.random.choice(["sql", "csv", "pg"]), {"sql": sql, "at": last - 1, "note": note})

    def repeat(self) -> None:
        if self.shared.answers:
            earlier = self.random.choice(self.shared.answers)
            self.call(earlier.kind, pinned(earlier))
            if "sql" in earlier.ask and earlier.reply["final"]:
                self.call(earlier.kind, {name: value for name, value in pinned(earlier).items() if name != "at"})


def about_period(subject: Ask) -> list[tuple[str, Ask]]:
    questions = [(kind, subject) for kind in ("holdings", "statement", "restatements")]
    return [("periods", {}), *questions, ("restatements", subject | {"statement": True})]


def moment_ms(moment: str) -> int:
    """A time, or the last millisecond of a day in UTC."""
    if "T" not in moment:
        return moment_ms(moment.replace("Z", "T00:00Z")) + DAY_MS - 1
    return (datetime.fromisoformat(moment) - EPOCH) // timedelta(milliseconds=1)


def pinned(answer: Entry) -> Ask:
    """The same question, naming the block and versions of its answer."""
    ask = {name: value for name, value in answer.ask.items() if name != "provisional"}
    return ask | {"at": answer.reply["block"]} | {name: answer.reply[name] for name in PINS}
