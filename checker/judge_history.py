"""Judges the promises that relate one request to others."""

import hashlib
import json
import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Hashable, Iterable
from datetime import datetime
from itertools import accumulate
from math import inf

from checker.analyst import PINS, pinned
from checker.case import Case, Verdicts, differ
from checker.client import OWN_NAMES
from checker.history import NO_REPLY, Entry, Json
from checker.judge_answers import AT_A_BLOCK
from checker.load import is_whole, logged_at

ERROR_CODES = {401: {"unauthorized"}, 403: {"forbidden"}, 409: {"past_watermark"}, 503: {"unavailable", "not_ready"}}
BUSY = "this node is busy"
UNARCHIVED = re.compile("lost their disks|restarted together|the old one may have had some that it could not archive")
"""The causes of a loss that the guarantees allow: the entries had not reached the archive when their disks went."""
STALL_S = 10.1
"""The 10 s that W may lag, and a little for the difference between two machines' clocks."""


def _highest_before(marks: Iterable[tuple[float, int]]) -> Callable[[Entry], int]:
    """Gives the highest value that any client had been told before an entry was sent."""
    ordered = sorted(marks)
    times, highest = [time for time, _ in ordered], [-1, *accumulate((value for _, value in ordered), max)]
    return lambda entry: highest[bisect_left(times, entry.sent)]


def watermark_never_falls(case: Case) -> Verdicts:
    """No node stops below, or refuses, a block that any client had seen certified."""
    certified = [entry for entry in case.history.entries if entry.bounded and entry.reply.get("certified", True)]
    floor = _highest_before((entry.done, entry.reply["block"]) for entry in certified)
    for entry in case.history.entries:
        fault = f"block {floor(entry)} had been certified"
        if entry.bounded and not entry.ask.keys() & {"at", "cursor", "period"}:
            yield entry, fault if entry.reply["block"] < floor(case.history.first_attempt(entry)) else None
        elif entry.kind == "watermark" and entry.answered:
            yield entry, fault if floor(entry) >= 0 else None
        elif entry.status == 409 and "decoder_version" not in entry.ask:
            at = entry.ask.get("at", entry.ask.get("note", {}).get("block", 0))
            yield entry, fault if isinstance(at, int) and at <= floor(entry) else None


def stalls_explained(case: Case) -> Verdicts:
    """A process that shows W behind a checkpoint, and the same W 10 s later, names the block that W waits for."""
    first_shown: dict[tuple[int, int], float] = {}
    for entry in sorted(case.history.answers("status"), key=lambda entry: entry.done):
        marks, process = entry.reply["watermark"] or {}, entry.reply["incarnation"]
        block, settled = (marks.get(name) or -1 for name in ("block", "settled_tip"))
        since = first_shown.setdefault((process, block), entry.done) if process and block < settled else entry.done
        named = re.search(r"W waits for block (\d+): ", entry.reply["stalled"] or "")
        is_kept = entry.sent <= since + STALL_S or (named and block < int(named[1]) <= settled)
        yield entry, None if is_kept else f"W has stood at {block}, and the reason is {entry.reply['stalled']}"


def question_of(entry: Entry) -> str | None:
    """The same text for all requests that must have the same answer."""
    is_settled = entry.bounded and entry.reply.get("certified") and entry.user is None
    return json.dumps([entry.kind, pinned(entry)], sort_keys=True) if is_settled else None


def differ_again(entry: Entry, earlier: Entry) -> str | None:
    """Compares two answers to one question. Outside SQL, naming the block changes `final` and the cursor."""
    if entry.kind not in AT_A_BLOCK or ("at" in entry.ask) == ("at" in earlier.ask):
        return differ(entry.reply, earlier.reply)
    return differ(*(it.reply | {"final": None, "next": bool(it.reply.get("next"))} for it in (entry, earlier)))


def same_answer_again(case: Case) -> Verdicts:
    """One question at one block and the same versions has one answer, in every field."""
    first: dict[str, Entry] = {}
    for entry in case.history.entries:
        if question := question_of(entry):
            earlier = first.setdefault(question, entry)
            if earlier is not entry:
                yield entry, differ_again(entry, earlier)


def registries_survive(case: Case) -> Verdicts:
    """An acknowledged import or ABI is on every node from then on, and no version is ever taken back."""
    for name in PINS:
        naming = [e for e in case.history.entries if e.answered and name in e.reply and "add_abi" not in e.kind]
        floor = _highest_before((entry.done, entry.reply[name]) for entry in naming)
        for entry in naming:
            is_of_period = entry.kind == "close" or ("period" in entry.ask and entry.kind != "restatements")
            if not is_of_period and not entry.ask.keys() & {name, "cursor"}:
                least = floor(case.history.first_attempt(entry)) + (entry.kind == "import")
                yield entry, f"{name} should be at least {least}" if entry.reply[name] < least else None
    for entry in case.history.answers("abis"):
        listed = {abi["name"]: abi["decoder_version"] for abi in entry.reply["abis"]}
        added = [change.ask["name"] for change in case.history.answers("add_abi") if change.done < entry.sent]
        yield entry, differ([name for name in added if name in listed], added)


def versions_stand(case: Case) -> Verdicts:
    """A version's number is given once: it always has the same funds, or the same ABI."""
    first: dict[Hashable, Json] = {}
    claims: list[tuple[Hashable, Json]]
    for entry in case.history.answers("funds", "import", "abis", "add_abi"):
        if entry.kind == "abis":
            claims = [(("abi", abi["decoder_version"]), abi["name"]) for abi in entry.reply["abis"]]
        elif entry.kind == "add_abi":
            claims = [(("abi", entry.reply["decoder_version"]), entry.ask["name"])]
        else:
            content = entry.reply["funds"] if entry.kind == "funds" else entry.ask["body"]
            claims = [((entry.kind, entry.reply["funds_version"], entry.user), content)]
        for version, content in claims:
            yield entry, differ(content, first.setdefault(version, content))


def backups(case: Case) -> Verdicts:
    """A backup has each version of the funds, each ABI and each valid user that was acknowledged."""
    revoked = {change.ask["subject"] for change in case.history.of("revoke")}
    for backup in case.history.answers("backup"):
        changes = [e for e in case.history.answers("import", "add_abi", "add_user") if e.done < backup.sent]
        made = {
            name for change in changes for name in OWN_NAMES.findall(change.ask.get("subject") or change.ask["body"])
        }
        lacking = sorted(made - revoked - set(backup.reply["names"]))
        yield backup, f"it lacks {lacking}" if lacking else None


def repeats_are_harmless(case: Case) -> Verdicts:
    """An ABI that is sent a second time makes no version."""
    for entry in case.history.answers("add_abi_again"):
        yield entry, differ(entry.reply["decoder_version"], entry.ask["note"]["version"])


def late_changes(case: Case) -> Verdicts:
    """An import that was prepared before another of the same fund was acknowledged is not made."""
    for entry in case.history.of("late_import"):
        if not entry.undecided:
            yield entry, f"got {entry.status} {entry.reply}"
        elif entry.turned_away:
            yield entry, None


def signing_keys(case: Case) -> Verdicts:
    """The list of keys only grows, and after a rotation no node signs with an older key."""
    listings = case.history.answers("keys", "rotate_key")
    known = case.history.setting["cluster_key"]
    keys = max([[known], *(e.reply["cluster_keys"] for e in listings)], key=len)
    floor = _highest_before((entry.done, len(entry.reply["cluster_keys"])) for entry in listings)
    for entry in listings:
        listed = entry.reply["cluster_keys"]
        least = floor(entry) + (entry.kind == "rotate_key")
        yield entry, f"should list {least} keys" if len(listed) < least else differ(listed, keys[: len(listed)])
        yield entry, None if known in listed else "lacks the key in cluster.json"
    for entry in case.history.answers("certificate"):
        current = keys[max(floor(entry), 1) - 1 :]
        yield entry, None if entry.reply["cluster_key"] in current else "its key is retired or was never listed"


def tokens(case: Case) -> Verdicts:
    """A new token works on every node, and a revoked one on none."""
    revocations = case.history.of("revoke")
    for entry in case.history.entries:
        if entry.user and not entry.undecided:
            tried = [change for change in revocations if change.ask["subject"] == entry.user]
            if any(change.answered and change.done < entry.sent for change in tried):
                yield entry, None if entry.status == 401 else "a revoked token was accepted"
            elif not any(change.sent < entry.done for change in tried):
                yield entry, "a valid token was refused" if entry.status == 401 else None


def fund_limits(case: Case) -> Verdicts:
    """A limited analyst gets their own fund, and neither another's data nor its name."""
    allowed = {entry.ask["subject"]: entry.reply["funds"][0] for entry in case.history.answers("add_user")}
    names = re.compile("|".join([*map(re.escape, case.history.setting["funds"]), r"audit-\w+-\d+"]))
    for entry in case.history.entries:
        if entry.user and not entry.undecided and entry.status != 401:
            own = allowed[entry.user]
            asked = entry.ask.get("fund") or entry.ask.get("note", {}).get("fund", own)
            if others := set(names.findall(json.dumps(entry.reply))) - {own, asked}:
                yield entry, f"names {sorted(others)}"
            elif entry.kind != "log":
                yield entry, differ(entry.status, 200 if asked == own and entry.kind != "users" else 403)


def _names(case: Case, losses: Iterable[Json], entry: Entry) -> bool:
    """Whether one of the losses is of that node at that time."""

    def moment(loss: Json, name: str, otherwise: float) -> float:
        return (
            datetime.fromisoformat(loss[name]).timestamp() - case.history.setting["epoch"] if loss[name] else otherwise
        )

    return any(
        moment(loss, "since", -inf) <= entry.done and entry.sent <= moment(loss, "until", inf)
        for loss in losses
        if loss.get("node") in (None, entry.node)
    )


def _is_excused(case: Case, listing: Entry, entry: Entry) -> bool:
    """Whether the log names its loss as the guarantees allow, after faults that may cause one.

    Nothing excuses an entry that had been archived, as a backup or a loss from the start of time would show.
    """
    allowed = [loss for loss in listing.reply["losses"] if loss["since"] and UNARCHIVED.search(loss["error"])]
    if not case.allows_named_losses or not _names(case, allowed, entry):
        return False
    return all(_names(case, backup.reply["losses"], entry) for backup in case.backups if entry.done < backup.sent)


def _logged(case: Case, listing: Entry, rows: Iterable[Hashable], wanted: list[tuple[Entry, Hashable]]) -> Verdicts:
    """Takes a row for each entry. Those that are excused come last, and are judged only if one is left."""
    left = Counter(rows)
    marked = [(_is_excused(case, listing, entry), entry, key) for entry, key in wanted]
    for is_excused, entry, key in sorted(marked, key=lambda it: it[0]):
        left[key] -= 1
        if left[key] >= 0:
            yield entry, None
        elif not is_excused:
            yield entry, f"is not in the query log, whose losses are {listing.reply['losses']}"


def query_log(case: Case) -> Verdicts:
    """The log has each analyst's answered questions with their bounds, whatever became of the node."""

    def bound(named: Json) -> tuple[int, ...]:
        return tuple(named[name] for name in ("block", *PINS))

    for listing in case.history.answers("log"):
        if listing.user is None and "user" in listing.ask:
            rows = ((row["node"], bound(row)) for row in listing.reply["entries"])
            asked = [entry for entry in case.history.entries if entry.user == listing.ask["user"] and entry.bounded]
            yield from _logged(case, listing, rows, [(entry, (entry.node, bound(entry.reply))) for entry in asked])


def _whole_logs(case: Case) -> list[Entry]:
    return [e for e in case.history.answers("log") if e.user is None and not e.ask.keys() & {"user", "since"}]


def admin_log(case: Case) -> Verdicts:
    """The log has each of the admin's answered questions and changes, and no entry twice."""
    for listing in _whole_logs(case):
        rows = listing.reply["entries"]
        yield listing, differ(len(rows), len({json.dumps(row) for row in rows}))
        asked = [
            e for e in case.history.answers("sql", "csv", "pg") if not e.user and e.bounded and e.done < listing.sent
        ]
        yield from _logged(
            case,
            listing,
            ((row["node"], row["request"].removeprefix("postgres: "), row["block"]) for row in rows),
            [(entry, (entry.node, entry.ask["sql"], entry.reply["block"])) for entry in asked],
        )
        changes = " ".join(row["request"] for row in rows if row["block"] is None)
        for entry in case.history.answers("add_user", "import", "add_abi"):
            digest = hashlib.sha256(entry.ask["body"].encode()).hexdigest()
            mark = f"{entry.ask['subject']}:" if entry.kind == "add_user" else digest
            yield entry, None if mark in changes or _is_excused(case, listing, entry) else "is not in the query log"


def log_windows(case: Case) -> Verdicts:
    """`since`, `until` and `limit` give the newest entries of that part of the whole log."""
    for whole in _whole_logs(case):
        for entry in case.history.answers("log"):
            if "since" in entry.ask:
                since, until = (logged_at({"time": entry.ask[name]}) for name in ("since", "until"))
                rows = [row for row in whole.reply["entries"] if since <= logged_at(row) < until]
                yield entry, differ(entry.reply["entries"], rows[-entry.ask["limit"] :])


def clean_errors(case: Case) -> Verdicts:
    """A valid request is answered, or refused with a code that fits it, and with `Retry-After` by a busy node."""
    revocations = case.history.of("revoke")
    for entry in case.history.entries:
        if entry.answered or entry.status == NO_REPLY or entry.kind == "gave_up":
            continue
        if entry.status == 400 and entry.kind == "revoke":
            yield (
                entry,
                None if any(r.ask == entry.ask and r.sent < entry.sent for r in revocations) else "the user was lost",
            )
            continue
        code = entry.code
        if entry.status == 400 and _may_be_invalid(case, entry):
            yield entry, differ(code, "invalid")
        elif entry.status == 404 and entry.kind == "sign_out":
            yield entry, differ(code, "not_found")
        else:
            is_limited = entry.user or ("person" in entry.ask.get("note", {}) and entry.kind != "sign_out")
            fits = code in ERROR_CODES.get(entry.status, ()) and (is_limited or entry.status not in (401, 403))
            yield entry, None if fits else f"got {entry.status} {entry.reply}"
            if fits and entry.kind != "pg" and entry.reply["error"]["message"].startswith(BUSY):
                yield entry, differ((entry.status, code, entry.retry_after), (503, "unavailable", "1"))


def _may_be_invalid(case: Case, entry: Entry) -> bool:
    if entry.kind in ("close", "close_again"):
        return any(it.ask["name"] == entry.ask["name"] and it.may_precede(entry) for it in case.history.of("close"))
    if "past_bound" in entry.ask.get("note", {}):
        return True
    # A provisional cursor may be of a block that has been replaced.
    return case.certifies_no_block(entry) or bool(entry.ask.get("note", {}).get("orphanable"))


def heals(case: Case) -> Verdicts:
    """After the last fault each node answers and has nothing left to repair."""
    for entry in case.history.of("gave_up"):
        yield entry, f"never answered: {entry.reply}"
    for entry in {entry.node: entry for entry in case.history.of("status") if entry.user is None}.values():
        yield entry, None if is_whole(entry) else f"ends as {entry.reply}"
