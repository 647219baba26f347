"""Runs the clients against a cluster, and ends by asking every node what it has kept."""

import json
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager
from itertools import count
from pathlib import Path

from checker.accounts import parse_funds
from checker.admin import Admin
from checker.analyst import Analyst, GivesUp, Shared, about_period, pinned
from checker.bookkeeper import Bookkeeper
from checker.client import PATIENT_TIMEOUT_S, TIMEOUT_S, Client, User, query_nodes
from checker.closing import Closing
from checker.examination import LIGHT_QUERIES, Examiner
from checker.history import Ask, Entry, Json, Recorder
from checker.people import People
from checker.provider import Provider
from checker.queries import QUERIES, TOKENS, UNDECODED
from checker.sign_off import SignOff
from checker.team import Team
from checker.token_rules import ask_about_rules

SAMPLED_FUNDS = 12
MOST_WALLETS = 1000
"""Of a sampled fund. The oracle adds each one up anew for every answer."""
PATIENCE_S = 120.0
"""For a node to answer, at the start and after the last fault."""
STATUS_INTERVAL_S = 1.0
REPEATS_PER_NODE = 15
WHOLE_LOG = 1_000_000
"""The most entries that one listing may have."""
LOG_WINDOWS = 6
CONTEST_INTERVAL_S = 2.0
STEPS_PER_CLOSE = 50
EXTREME_WALLETS = "select sender, recipient from transfers order by amount desc, block desc limit 12"


class Load:
    def __init__(
        self,
        cluster_file: Path,
        out: Path,
        seed: int,
        ca: Path | None = None,
        funds_file: Path | None = None,
        provider: Provider | None = None,
    ) -> None:
        cluster = json.loads(cluster_file.read_text())
        listed = parse_funds((funds_file or Path(cluster["funds_csv"])).read_text())
        names = [name for name, holds in listed.items() if len(holds) <= MOST_WALLETS]
        chance = random.Random(seed)
        funds = {name: listed[name] for name in chance.sample(names, min(len(names), SAMPLED_FUNDS))}
        setting = {key: cluster[key] for key in ("chain_key", "cluster_key")}
        setting |= {"corvid": cluster.get("corvid"), "funds": funds, "nodes": [n["name"] for n in query_nodes(cluster)]}
        setting["has_provider"] = provider is not None
        self.client = Client(cluster, ca or cluster_file.with_name("ca.pem"), Recorder(out, setting))
        self._shared = Shared(list(funds), [hold.wallet for holds in funds.values() for hold in holds[:3]])
        self.stop = threading.Event()
        self._seed, tag = seed, secrets.token_hex(3)
        self._analysts_made = count()
        self._admin = Admin(self.client, self._shared, f"{seed} {tag}", tag)
        self._team = Team(self.client, self._shared, f"{seed} {tag} team", tag)
        self._team_is_busy = threading.Lock()
        self._closing = Closing(self._admin, self._team)
        self._sign_off = SignOff(self._team, next(iter(funds)), tag)
        self._people = People(provider, list(funds), tag) if provider else None
        self._steps = count(1)

    def prepare(self) -> None:
        """Waits for W, and settles the token list, since the judges know only one version of it."""
        deadline = time.monotonic() + PATIENCE_S
        while not (entry := self._admin.call("sql", {"sql": EXTREME_WALLETS})).bounded:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster gave no certified answer in {PATIENCE_S:.0f} s: {entry.reply}")
        self._shared.watermark = entry.reply["block"]
        self._shared.wallets += {wallet for row in entry.reply["rows"] for wallet in row}
        examiner = Examiner(self.client, self._shared, str(self._seed), lambda _: self.stop.is_set())
        Bookkeeper(examiner.call, examiner.random).list_tokens()

    def run(self, seconds: float, analysts: int, summons: Path | None = None) -> None:
        """Ends early once `stop` is set or a client fails.

        If the file `summons` appears, it examines the cluster and deletes that.
        """
        deadline = time.monotonic() + seconds

        def work(step: Callable[[], None]) -> None:
            while time.monotonic() < deadline and not self.stop.is_set():
                step()

        def administer() -> None:
            if summons and summons.exists():
                self.examine(LIGHT_QUERIES, lambda _: self.stop.is_set())
                summons.unlink()
            self._administer()

        def contend() -> None:
            with self._team_is_busy:
                self._team.contest()
                self._sign_off.step()
            if probes := self._probes():
                self._team.call(*random.choice(probes))
            self.stop.wait(CONTEST_INTERVAL_S)

        def watch(node: str) -> None:
            while time.monotonic() < deadline and not self.stop.wait(STATUS_INTERVAL_S):
                self.client.call(node, "status", {})

        visitors = [
            Analyst(self.client, self._shared, f"{self._seed} {next(self._analysts_made)}") for _ in range(analysts)
        ]
        steps = [administer, contend, *(visitor.step for visitor in visitors)]
        with ThreadPoolExecutor(len(steps) + len(self.client.nodes)) as pool:
            jobs = [pool.submit(work, step) for step in steps]
            jobs += [pool.submit(watch, node) for node in self.client.nodes]
            for job in as_completed(jobs):
                if job.exception():
                    self.stop.set()
                job.result()

    def _administer(self) -> None:
        self._admin.step()
        if next(self._steps) % STEPS_PER_CLOSE == 0:
            self._closing.contest()

    def _probes(self) -> list[tuple[str, Ask, User]]:
        return self._people.probes() if self._people else []

    def examine(self, queries: Iterable[str], gives_up: GivesUp) -> None:
        """Makes each kind of change and asks each kind of question. After its backup, the query log must keep them."""
        self._admin.change_everything(gives_up)
        examiner = Examiner(self.client, self._shared, f"{self._seed} {next(self._analysts_made)}", gives_up)
        # The lists of users, before and after, show on which side of a restore all this was.
        examiner.call("users", {})
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(examiner.examine, queries), pool.submit(examiner.examine_books)]
            if self._people:
                jobs.append(pool.submit(self._people.examine, examiner.call, gives_up))
            with self._team_is_busy:
                self._team.examine(gives_up)
                self._sign_off.examine(gives_up)
                self._closing.examine(examiner, gives_up)
            while not all(job.done() for job in jobs):
                self._administer()
            for job in jobs:
                job.result()
        examiner.call("backup", {})
        examiner.call("users", {})

    def finish(self) -> None:
        """Every fault must have ended, or end within `PATIENCE_S`."""
        with ThreadPoolExecutor(len(self.client.nodes)) as pool:
            list(pool.map(self._await_health, self.client.nodes))
            with self._patiently():
                self.examine(QUERIES, is_overdue)
                list(pool.map(self._ask_everything, self.client.nodes))
            list(pool.map(self._sweep, self.client.nodes))

        def any_node() -> str:
            return str(random.choice(list(self.client.nodes)))

        deadline = time.monotonic() + PATIENCE_S

        def insist(kind: str, ask: Ask) -> Entry:
            return self._insist(any_node(), kind, ask, deadline)

        for user, _ in self._admin.users:
            insist("log", {"user": user.name, "limit": WHOLE_LOG})
        if (whole := insist("log", {"limit": WHOLE_LOG})).answered:
            for _ in range(LOG_WINDOWS):
                since, until = (row["time"] for row in sorted(random.sample(whole.reply["entries"], 2), key=logged_at))
                insist("log", {"since": since, "until": until, "limit": random.choice([1, 100, 2000])})
        for version in {answer.reply["decoder_version"] for answer in self._shared.answers}:
            insist("sql", {"sql": UNDECODED, "decoder_version": version, "note": {"undecoded": True}})
        insist("sql", {"sql": TOKENS, "note": {"tokens": True}})
        with self._patiently() as insist_at:
            insist_at(any_node(), "backup", {})
            ask_about_rules(insist_at, list(self.client.nodes))

    @contextmanager
    def _patiently(self) -> Iterator[Callable[[str, str, Ask], Entry]]:
        self.client.timeout = PATIENT_TIMEOUT_S
        yield lambda node, kind, ask: self._insist(node, kind, ask, time.monotonic() + PATIENCE_S)
        self.client.timeout = TIMEOUT_S

    def _ask_everything(self, seed: str) -> None:
        for step in Analyst(self.client, self._shared, f"{self._seed} {seed}").steps():
            step()

    def _sweep(self, node: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        questions: list[tuple[str, Ask]] = [("watermark", {}), ("funds", {}), ("abis", {}), ("keys", {})]
        questions += [("users", {}), ("edited", self._team.reading), *self._sign_off.readings()]
        questions += [question for subject in self._shared.periods[:1] for question in about_period(subject)]
        questions += [("holdings", {"fund": fund}) for fund in set(self._shared.funds)]
        earlier = random.sample(self._shared.answers, min(len(self._shared.answers), REPEATS_PER_NODE))
        earlier += {answer.kind: answer for answer in reversed(self._shared.answers)}.values()
        for kind, ask in questions + [(answer.kind, pinned(answer)) for answer in earlier]:
            self._insist(node, kind, ask, deadline)
        for user, _ in self._admin.users:
            self._insist(node, "me", {}, deadline, user)
        for kind, ask, user in self._probes():
            self._insist(node, kind, ask, deadline, user)
        self._await_health(node)

    def _await_health(self, node: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not is_whole(self._insist(node, "status", {}, deadline)) and time.monotonic() < deadline:
            time.sleep(0.5)

    def _insist(self, node: str, kind: str, ask: Ask, deadline: float, user: User | None = None) -> Entry:
        while (entry := self.client.call(node, kind, ask, user)).undecided and time.monotonic() < deadline:
            time.sleep(0.5)
        if entry.undecided:
            self.client.give_up(entry)
        return entry


def is_overdue(began: float) -> bool:
    return time.monotonic() > began + PATIENCE_S


def logged_at(row: Json) -> tuple[str, str]:
    """Orders the query log's times, whose fractions have up to nine digits."""
    seconds, _, fraction = row["time"].removesuffix("Z").partition(".")
    return seconds, fraction.ljust(9, "0")


def is_whole(status: Entry) -> bool:
    """Whether a status shows nothing left to repair or decode."""
    reply = status.reply
    if not status.answered or reply["stalled"] or reply["gaps"] or reply["under_replicated"] or reply["next_decoder"]:
        return False
    return not any(node["problems"] for node in reply["nodes"])
