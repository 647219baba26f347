"""Judges the edits that several admins make of one fund. An edit is known by its wallet, which no other has."""

from collections import defaultdict
from math import inf

from checker.case import Case, Verdicts
from checker.history import Entry


def wallet_of(attempt: Entry) -> str:
    return str(attempt.ask["body"].split(",")[-1].strip())


def _wallets_in(reading: Entry) -> set[str]:
    return {wallet for (wallet,) in reading.reply["rows"]}


class Edits:
    def __init__(self, case: Case) -> None:
        self.attempts: dict[str, list[Entry]] = defaultdict(list)
        for attempt in case.history.of("edit"):
            self.attempts[wallet_of(attempt)].append(attempt)
        self.replacements = {wallet for wallet, attempts in self.attempts.items() if "add" not in attempts[0].ask}
        self.since: dict[str, int] = {}
        """The earliest version that is known to have each wallet. An edit with no reply is here only if it was seen."""
        for entry in sorted(case.history.answers("edit", "edited"), key=lambda entry: entry.reply["funds_version"]):
            for wallet in _wallets_in(entry) if entry.kind == "edited" else [wallet_of(entry)]:
                self.since.setdefault(wallet, entry.reply["funds_version"])

    def acknowledged_at(self, wallet: str) -> float:
        return min((attempt.done for attempt in self.attempts[wallet] if attempt.answered), default=inf)

    def may_precede(self, wallet: str, entry: Entry) -> bool:
        return any(attempt.may_precede(entry) for attempt in self.attempts[wallet])


def edits_are_kept(case: Case) -> Verdicts:
    """Each version of the fund has its last replacement and every addition since, and nothing that was refused."""
    edits, added_to = Edits(case), dict[str, str]()

    def fault(reading: Entry) -> str | None:
        wallets, version = _wallets_in(reading), reading.reply["funds_version"]
        earlier = {wallet: since for wallet, since in edits.since.items() if since <= version}
        if refused := sorted(wallet for wallet in wallets if not edits.may_precede(wallet, reading)):
            return f"version {version} has {refused}, whose edits were refused or never sent"
        if len(bases := wallets & edits.replacements) != 1:
            return f"version {version} has the wallets of {len(bases)} replacements" if earlier else None
        (base,) = bases
        # A wallet goes only by a replacement, and the last of those is in this version.
        if lost := {w: since for w, since in earlier.items() if w not in wallets and since >= edits.since[base]}:
            return f"version {version} has lost these wallets of earlier versions: {lost}"
        back = sorted(wallet for wallet in wallets if added_to.setdefault(wallet, base) != base)
        return f"version {version} has {back}, which a replacement had removed" if back else None

    for reading in case.history.answers("edited"):
        yield reading, fault(reading)


def edits_take_turns(case: Case) -> Verdicts:
    """Of the edits that name one revision only one is made, and no repeat succeeds after a later replacement."""
    edits, made_at = Edits(case), defaultdict(set)
    for attempt in case.history.of("edit"):
        if wallet_of(attempt) in edits.since:
            made_at[attempt.ask["revision"]].add(wallet_of(attempt))
    replacements = [(edits.attempts[wallet][0].sent, edits.acknowledged_at(wallet)) for wallet in edits.replacements]
    for attempt in case.history.of("edit"):
        wallet = wallet_of(attempt)
        made = edits.acknowledged_at(wallet)
        if any(made < sent and done < attempt.sent for sent, done in replacements):
            if attempt.answered or attempt.turned_away:
                yield attempt, "it succeeded, though a replacement had undone it" if attempt.answered else None
        elif attempt.answered:
            rivals = sorted(made_at[attempt.ask["revision"]] - {wallet})
            yield attempt, f"the edits of {rivals} named the same revision, and were made too" if rivals else None


def change_outcomes(case: Case) -> Verdicts:
    """The ID of an acknowledged edit is `made`, and that of a refused one `unknown`."""
    edits = Edits(case)
    wallets = {attempt.ask.get("change_id"): wallet_of(attempt) for attempt in case.history.of("edit")}
    for entry in case.history.answers("outcome"):
        wallet, state = wallets[entry.ask["subject"]], entry.reply["state"]
        if edits.acknowledged_at(wallet) < entry.sent:
            yield entry, None if state == "made" else f"an acknowledged edit is {state}"
        elif not edits.may_precede(wallet, entry):
            yield entry, None if state == "unknown" else f"a refused edit is {state}"
