"""What every judge works from: the record, the oracle, and what each fund was at each version of the list."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import zip_longest

from checker.accounts import Fund, Hold, parse_funds
from checker.analyst import moment_ms
from checker.chain import Chain
from checker.history import Entry, History, Json
from checker.proofs import Log

Verdicts = Iterator[tuple[Entry, str | None]]
"""Each entry that a promise applies to, with how it breaks the promise, if it does."""
WARNINGS = ("undecoded", "unexplained")


def differ(served: object, expected: object) -> str | None:
    if served == expected:
        return None
    if isinstance(served, list) and isinstance(expected, list):
        at, pair = next((at, pair) for at, pair in enumerate(zip_longest(served, expected)) if pair[0] != pair[1])
        return f"row {at} of {len(served)}: {differ(*pair)}"
    if isinstance(served, dict) and isinstance(expected, dict) and served.keys() == expected.keys():
        name = next(name for name in served if served[name] != expected[name])
        return f"{name}: {differ(served[name], expected[name])}"
    return f"got {served}, expected {expected}"


def _page_key(entry: Entry, cursor: str | None) -> tuple[object, ...]:
    return cursor, entry.ask.get("limit"), entry.ask.get("token")


def _joined(reply: Json, page: Json, rows: str) -> Json:
    """Has the `rows` of both in turn, and their warnings added."""
    joined = reply | {rows: reply[rows] + page[rows], "next": page["next"]}
    for warning in reply.keys() & WARNINGS:
        joined[warning] = {name: reply[warning][name] + page[warning][name] for name in ("wallet_events", "tokens")}
    return joined


class Case:
    def __init__(self, history: History, chain: Chain, allows_named_losses: bool = False) -> None:
        self.allows_named_losses = allows_named_losses
        self.history, self.chain, self.log = history, chain, Log(chain.headers)
        self.backups = history.answers("backup")
        self._given = {
            name: Fund(chain, [Hold(*hold) for hold in holds]) for name, holds in history.setting["funds"].items()
        }
        self._imports: dict[str, list[tuple[Entry, Fund]]] = defaultdict(list)
        self._versions = {entry.reply["funds_version"] for entry in history.answers("import")}
        # The reply to a repeat names whichever version is the newest, so only an edit's lowest is its own.
        doubtful = {entry.ask["body"] for entry in history.of("edit") if entry.undecided and not entry.turned_away}
        edits = sorted(history.answers("edit"), key=lambda entry: -entry.reply["funds_version"])
        lowest = {entry.ask["body"]: entry.reply["funds_version"] for entry in edits}
        self._versions |= {version for body, version in lowest.items() if body not in doubtful}
        for entry in history.of("import"):
            for name, holds in parse_funds(entry.ask["body"]).items():
                self._imports[name].append((entry, Fund(chain, holds)))

    def is_canonical(self, entry: Entry) -> bool:
        hashes, block = self.chain.hashes, entry.reply["block"]
        return bool(block < len(hashes) and entry.reply.get("block_hash", hashes[block]) == hashes[block])

    def resolve(self, at: int | str) -> int:
        return at if isinstance(at, int) else bisect_right(self.chain.times_ms, moment_ms(at)) - 1

    def certifies_no_block(self, entry: Entry) -> bool:
        """Whether it asks for the certificate of a statement whose period has no block."""
        ask = entry.ask
        return entry.kind == "certificate" and "after" in ask and self.resolve(ask["after"]) >= self.resolve(ask["at"])

    def walks(self, kind: str, rows: str) -> Iterator[Entry]:
        """The canonical answers of a kind, with their pages joined. Each different reply for a page gives a walk."""
        answers = self.history.answers(kind)
        pages: dict[tuple[object, ...], list[Json]] = defaultdict(list)
        for entry in answers:
            if "cursor" in entry.ask:
                content = {name: entry.reply.get(name) for name in (rows, "next", *WARNINGS)}
                if content not in (known := pages[_page_key(entry, entry.ask["cursor"])]):
                    known.append(content)

        def continued(walk: Entry) -> Iterator[Entry]:
            following = pages[_page_key(walk, walk.reply.get("next"))]
            if not following:
                yield walk
            for page in following:
                yield from continued(replace(walk, reply=_joined(walk.reply, page, rows)))

        for first in answers:
            if "cursor" not in first.ask and self.is_canonical(first):
                yield from continued(first)

    def judge_fund(self, entry: Entry, version: int, judge: Callable[[Entry, Fund], str | None]) -> str | None:
        """An answer is right if it is right for any definition that the fund may have had at that version."""
        faults = []
        for fund in self._definitions(entry, version):
            faults.append(judge(entry, fund))
            if faults[-1] is None:
                return None
        return faults[0] if faults else "answered for a fund that was not registered"

    def _definitions(self, entry: Entry, version: int) -> Iterator[Fund]:
        if "wallet" in entry.ask:
            yield Fund(self.chain, [Hold(entry.ask["wallet"], 0, None)])
            return
        if entry.ask["fund"] in self._given:
            yield self._given[entry.ask["fund"]]
            return
        imports = self._imports[entry.ask["fund"]]
        made = {change.reply["funds_version"]: fund for change, fund in imports if change.answered}
        latest = max((number for number in made if number <= version), default=0)
        if latest:
            yield made[latest]
        # An import with no reply may have made any version that no acknowledged change did.
        if any(number not in self._versions for number in range(latest + 1, version + 1)):
            yield from (fund for change, fund in imports if change.undecided and change.sent < entry.done)
