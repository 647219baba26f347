"""Judges a register with one run, and one explanation and approval of each break, however often each was sent."""

from collections import defaultdict

from checker.case import Case, Verdicts, differ
from checker.history import Entry, Json

STATES = ["open", "explained", "approved"]
STEPS = {"explain": 1, "approve": 2}
"""The place in `STATES` to which each change takes its break."""


def _rows(entry: Entry) -> list[Json]:
    return list(entry.reply["breaks"]) if entry.kind == "breaks" else [entry.reply]


def entries_are_made_once(case: Case) -> Verdicts:
    """What was acknowledged or shown stays, and nothing else is there. A repeat makes no second entry."""
    attempts, shown = defaultdict(list), defaultdict(list)
    for attempt in case.history.of(*STEPS):
        attempts[attempt.ask["subject"]].append(attempt)
    answers = case.history.answers("breaks", *STEPS)
    for entry in answers:
        for row in _rows(entry):
            shown[row["id"]].append((entry.done, STATES.index(row["state"])))

    def fault(entry: Entry, row: Json) -> str | None:
        step = STATES.index(row["state"])
        if entry.kind in STEPS:
            least = most = STEPS[entry.kind]
        else:
            least = max((seen for time, seen in shown[row["id"]] if time < entry.sent), default=0)
            most = max((STEPS[it.kind] for it in attempts[row["id"]] if it.sent < entry.done), default=0)
        if not least <= step <= most:
            return f"{row['id']} is {row['state']}, and should be from {STATES[least]} to {STATES[most]}"
        names = len({row["explained_by"], row["approved_by"]} - {None})
        return differ([row["version"], row["note"], names], [step + 1, f"about {row['id']}" if step else None, step])

    for entry in answers:
        yield entry, next(filter(None, (fault(entry, row) for row in _rows(entry))), None)
    saves = case.history.answers("save_run")
    for entry in case.history.answers("registers"):
        runs = {register["register"]: register["runs"] for register in entry.reply["registers"]}
        saved = sorted({save.ask["save"] for save in saves if save.done < entry.sent})
        yield entry, differ([runs.get(name) for name in saved], [1] * len(saved))
