"""The record: what each client sent and got, one JSON line each."""

import json
import threading
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

FORMAT = "ledgerproof-checker-v1"
NO_REPLY = 0
"""The status of a request that got no whole reply, and so may or may not have taken effect."""

Json = Any
Ask = dict[str, Json]


@dataclass
class Entry:
    """One request. Times are seconds on the recorder's steady clock."""

    kind: str
    ask: Ask
    node: str
    user: str | None
    """The name of an analyst whose token an admin gave out, and otherwise None."""
    sent: float
    done: float
    status: int
    reply: Json
    retry_after: str | None = None

    @property
    def answered(self) -> bool:
        return self.status in (200, 204)

    @property
    def undecided(self) -> bool:
        return self.status in (NO_REPLY, 503)

    @property
    def code(self) -> str | None:
        """That of its error."""
        return self.reply.get("error", {}).get("code") if isinstance(self.reply, dict) else None

    @property
    def turned_away(self) -> bool:
        """Whether the node says that it has done nothing, because it is busy or another change came first."""
        return self.status == 503 and bool(self.retry_after)

    def may_precede(self, other: "Entry") -> bool:
        """Whether this change may have been made by the time of the other's reply."""
        return self.sent < other.done and (self.answered or (self.undecided and not self.turned_away))

    @property
    def bounded(self) -> bool:
        return self.answered and isinstance(self.reply, dict) and self.reply.get("block") is not None

    @property
    def traits(self) -> set[object]:
        """Its kind, status, query, rule, part and state, its sorts of difference, and `rows` if its answer has any."""
        note, reply = self.ask.get("note", {}), self.reply if isinstance(self.reply, dict) else {}
        has_rows = any(reply.get(name) for name in ("holdings", "lines", "movements", "breaks", "restatements"))
        noted = map(note.get, ("query", "rule", "part"))
        differences = reply.get("breaks", []) + reply.get("set_aside", [])
        found = (row.get("class", row["kind"]) for row in differences)
        return {self.kind, self.status, *noted, *found, reply.get("state"), "rows" if has_rows else None}


@dataclass
class History:
    """`setting` has the public keys, the nodes' names, the earlier funds, and the Unix time at the clock's zero."""

    setting: Json
    entries: list[Entry]

    def of(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.entries if entry.kind in kinds]

    def answers(self, *kinds: str) -> list[Entry]:
        return [entry for entry in self.of(*kinds) if entry.answered]

    def first_attempt(self, entry: Entry) -> Entry:
        """A repeated save gives what its first attempt made, so it need be no newer than that could be."""
        if entry.kind != "save_run":
            return entry
        attempts = (it for it in self.of("save_run") if it.ask["change_id"] == entry.ask["change_id"])
        return min((it for it in attempts if it.may_precede(entry)), key=lambda it: it.sent, default=entry)


class Recorder:
    """Appends entries to a file from any thread."""

    def __init__(self, path: Path, setting: Json) -> None:
        self._path = path
        self._lock = threading.Lock()
        path.write_text(json.dumps({"format": FORMAT, "epoch": time.time() - time.monotonic(), **setting}) + "\n")

    def add(self, entry: Entry) -> None:
        line = json.dumps(asdict(entry)) + "\n"
        with self._lock, self._path.open("a") as file:
            file.write(line)


def load(path: Path) -> History:
    with path.open() as file:
        setting = json.loads(file.readline())
        if setting.get("format") != FORMAT:
            raise ValueError(f"{path} is not a record of the format {FORMAT}")
        return History(setting, sorted((Entry(**json.loads(line)) for line in file), key=lambda entry: entry.sent))
