"""Judges each answer's content against the oracle."""

import csv
import hashlib
import json
import struct
from collections import Counter
from collections.abc import Callable
from functools import cache
from itertools import pairwise

from checker.accounts import FIGURES, SIGN, Fund, Movement
from checker.analyst import PINS, moment_ms
from checker.case import Case, Verdicts, differ
from checker.chain import Asset, between
from checker.history import Entry, Json
from checker.proofs import is_signed
from checker.queries import OPEN, QUERIES, WIDE, Rows, Scope

AT_A_BLOCK = (
    *("holdings", "wallets", "statement", "movements", "unexplained", "ruled", "session_holdings"),
    *("reconcile", "assess", "transactions"),
)
"""The questions whose own bound says whether they are final."""


def bounds(case: Case) -> Verdicts:
    """A certified answer names a block of the chain, and the one that was asked for."""
    for entry in case.history.entries:
        if entry.bounded:
            yield entry, _bound_fault(case, entry)


def _bound_fault(case: Case, entry: Entry) -> str | None:
    reply, block, at = entry.reply, entry.reply["block"], entry.ask.get("at")
    if isinstance(at, int) and at != block:
        return f"answered at {block}"
    if "cursor" in entry.ask and [reply[name] for name in ("block_hash", *PINS)] != entry.ask["note"]["of"]:
        return "its bound is not that of the first page"
    if not reply.get("certified", True):
        allowed = "provisional" in entry.ask or entry.ask.get("note", {}).get("orphanable")
        return None if allowed else "not certified, though nobody allowed that"
    if not case.is_canonical(entry):
        return "certified a block that is not a settled block of the chain"
    expected = {name: entry.ask[name] for name in PINS if name in entry.ask}
    if entry.kind == "watermark":
        expected = {
            "block": block | 63,
            "root": case.log.root(block + 1),
            "events": len(between(case.chain.events, 0, block)),
        }
    if "time" in reply and moment_ms(reply["time"]) != case.chain.times_ms[block]:
        return f"the block's time is not {reply['time']}"
    return differ({name: reply[name] for name in expected}, expected)


def finality(case: Case) -> Verdicts:
    """Each answer says if it is final. It is just if it is certified, and its block was stated or its SQL is closed."""
    yield from _finals_stand(case)
    for entry in case.history.answers("sql", "csv", "pg", *AT_A_BLOCK):
        note = entry.ask.get("note", {})
        if not entry.bounded:
            continue
        if "cursor" in entry.ask:
            is_final = note["final"]
        elif entry.kind in AT_A_BLOCK:
            is_final = entry.reply["certified"] and not entry.ask.keys().isdisjoint({"at", "period"})
        elif "query" in note or not entry.reply["certified"]:
            is_final = entry.reply["certified"] and note["query"] not in OPEN
        else:
            continue
        yield entry, None if entry.reply.get("final") is is_final else f"final should be {is_final}"


def _finals_stand(case: Case) -> Verdicts:
    """A final answer to SQL has the same rows and warnings at every other bound."""
    first: dict[tuple[object, ...], Json] = {}
    for entry in case.history.answers("sql", "csv", "pg"):
        if entry.bounded and entry.reply.get("final") and "query" in entry.ask.get("note", {}):
            versions = (entry.reply.get(name) for name in (*PINS, "tokens_version"))
            answer = {name: entry.reply.get(name) for name in ("rows", "warnings")}
            if fault := differ(answer, first.setdefault((entry.kind, entry.ask["sql"], *versions), answer)):
                yield entry, f"a final answer has changed: {fault}"


def dates(case: Case) -> Verdicts:
    """A time resolves to the last block at or before it, and a date to the last of that day."""
    for entry in case.history.entries:
        if entry.bounded and isinstance(at := entry.ask.get("at"), str):
            yield entry, differ(entry.reply["block"], case.resolve(at))


def _by_fund(case: Case, kind: str, rows: str, judge: Callable[[Entry, Fund], str | None]) -> Verdicts:
    for entry in case.walks(kind, rows):
        yield entry, case.judge_fund(entry, entry.reply["funds_version"], judge)


def _only(rows: list[Json], *names: str) -> list[Json]:
    return [{name: row.get(name) for name in names} for row in rows]


def _rows_fault(entry: Entry, served: list[Json], expected: list[Json]) -> str | None:
    """Allows for a request that named one token, and for pages that were not read to the end."""
    expected = [row for row in expected if row["token"] == entry.ask.get("token", row["token"])]
    return differ(served, expected[: len(served)] if entry.reply.get("next") else expected)


def _holdings_fault(entry: Entry, rows: list[Json], fund: Fund, block: int) -> str | None:
    expected = [asset.fields | {"amount": str(amount)} for asset, amount in fund.holdings(block).items()]
    return _rows_fault(entry, _only(rows, "token", "token_id", "amount"), expected)


def _statement_fault(entry: Entry, rows: list[Json], fund: Fund, after: int, block: int) -> str | None:
    for row in rows:
        if int(row["opening"]) + sum(int(row[kind]) * sign for kind, sign in SIGN.items()) != int(row["closing"]):
            return f"does not foot: {row}"
    return _rows_fault(entry, _only(rows, "token", "token_id", *FIGURES), fund.statement(after, block))


def holdings(case: Case) -> Verdicts:
    """Holdings are the oracle's, for the fund as that version of the list defines it: whole, in pages or of a token."""
    return _by_fund(
        case, "holdings", "holdings", lambda e, fund: _holdings_fault(e, e.reply["holdings"], fund, e.reply["block"])
    )


def by_wallet(case: Case) -> Verdicts:
    """Pages have the balances of just the wallets that the fund owns at the block."""

    def judge(entry: Entry, fund: Fund) -> str | None:
        served = _only(entry.reply["holdings"], "wallet", "token", "token_id", "amount")
        return _rows_fault(entry, served, fund.by_wallet(entry.reply["block"]))

    return _by_fund(case, "wallets", "holdings", judge)


def statements(case: Case) -> Verdicts:
    """Every line foots, and every figure is the oracle's."""

    def judge(entry: Entry, fund: Fund) -> str | None:
        # `period_bounds` judges where a period's statement starts.
        after = entry.reply["from_block"] - 1 if "period" in entry.ask else entry.ask.get("after", -1)
        return _statement_fault(entry, entry.reply["lines"], fund, after, entry.reply["block"])

    return _by_fund(case, "statement", "lines", judge)


def reconciliations(case: Case) -> Verdicts:
    """Exactly the planted breaks are found."""

    def judge(entry: Entry, fund: Fund) -> str | None:
        books = {Asset.of(row): int(row["amount"]) for row in csv.DictReader(entry.ask["body"].splitlines())}
        expected = fund.breaks(books, entry.reply["block"])
        found = _only(entry.reply["breaks"], "token", "token_id", "kind", "books", "chain", "difference")
        return differ(found, expected) or differ(
            entry.reply["matched"], len(books.keys() - {Asset.of(row) for row in expected})
        )

    return _by_fund(case, "reconcile", "breaks", judge)


def movements(case: Case) -> Verdicts:
    """Pages from different nodes join up into the oracle's rows, with the right times and running balances."""

    def judge(walk: Entry, fund: Fund) -> str | None:
        rows, after = walk.reply["movements"], walk.ask.get("after", -1)
        served, expected = [_movement(row) for row in rows], fund.movements(after, walk.reply["block"])
        if any(a[:3] > b[:3] for a, b in pairwise(served)):
            return "the rows are not in chain order"
        balances = Counter(fund.holdings(after))
        for row, movement in zip(rows, served, strict=True):
            balances[movement.asset] += SIGN[movement.kind] * movement.amount
            if str(balances[movement.asset]) != row["balance"]:
                return f"the balance should be {balances[movement.asset]} in {row}"
            if moment_ms(row["time"]) != case.chain.times_ms[movement.block]:
                return f"the time is not the block's in {row}"
        if walk.reply["next"] is not None:
            # The walk was left unfinished. Rows of wallets that join or leave have no set order within their block.
            cut = served[-1][:3] if served else ()
            served, expected = ([row for row in side if row[:3] < cut] for side in (served, expected))
        return differ(sorted(served), expected)

    return _by_fund(case, "movements", "movements", judge)


def _movement(row: Json) -> Movement:
    tx_index, event_index = (-1 if row.get(name) is None else row[name] for name in ("tx_index", "event_index"))
    parties = (row.get(name) for name in ("tx_hash", "sender", "recipient"))
    return Movement(row["block"], tx_index, event_index, row["kind"], Asset.of(row), int(row["amount"]), *parties)


def sql(case: Case) -> Verdicts:
    """Rows in JSON, in CSV and over PostgreSQL are the oracle's, to the last digit."""
    for entry in case.history.answers("sql", "csv", "pg"):
        note = entry.ask.get("note", {})
        if "query" in note and not entry.bounded:
            yield entry, "names no bound"
        elif "query" in note and entry.kind == "csv" and entry.reply["last_read"] != _last_read(entry):
            yield entry, f"the file says that its rows end at block {entry.reply['last_read']}"
        elif "query" in note and case.is_canonical(entry):
            scope = Scope(case.chain, note["first"], note["last"], note["wallet"], note["tx"], entry.reply["block"])
            if note["query"] in WIDE:
                scope = scope._replace(wallet="", tx="", bound=scope.last)
            yield entry, differ(_as_text(entry.reply["rows"]), _expected_rows(note["query"], scope))


def _last_read(export: Entry) -> int:
    """A file is read to its bound unless it is certified and its query has an upper limit."""
    note, reply = export.ask["note"], export.reply
    return int(note["last"] if reply["certified"] and "{last}" in QUERIES[note["query"]][0] else reply["block"])


@cache
def _expected_rows(name: str, scope: Scope) -> list[list[str | None]]:
    return _as_text(QUERIES[name][1](scope))


def _as_text(rows: Rows) -> list[list[str | None]]:
    return [[None if cell is None else str(cell) for cell in row] for row in rows]


def one_branch(case: Case) -> Verdicts:
    """Provisional blocks link unbroken from W to the named hash, each with all of its events."""
    for entry in case.history.answers("sql"):
        if "branch" in entry.ask.get("note", {}):
            # Provisional `blocks` also lists the records beyond a hole, which lie past the named block.
            rows = [row for row in entry.reply["rows"] if row[0] <= entry.reply["block"]]
            seams = [(row[0], row[2], row[4]) for row in rows[1:]], [(a[0] + 1, a[1], b[3]) for a, b in pairwise(rows)]
            ends = [rows[0][1], rows[-1][1]], [case.chain.hashes[rows[0][0]], entry.reply["block_hash"]]
            yield entry, differ(*seams) or differ(*ends)


def index_agrees(case: Case) -> Verdicts:
    """Provisional holdings are the sum of the same answer's transfers, on an orphaned branch too."""
    for entry in case.history.answers("sql"):
        if "cross_check" in entry.ask.get("note", {}):
            yield entry, differ(entry.reply["rows"], [])


def refusals(case: Case) -> Verdicts:
    """SQL with a constant limit past W or its own bound is refused. So is a certified statement of no block."""
    for entry in case.history.entries:
        note = entry.ask.get("note", {})
        if note.keys() & {"overreach", "past_bound"} and not entry.undecided:
            yield entry, differ(entry.status, 409 if "overreach" in note else 400)
        elif case.certifies_no_block(entry) and not entry.undecided and entry.status != 409:
            yield entry, differ(entry.status, 400)


def certificates(case: Case) -> Verdicts:
    """Each is signed, has the oracle's rows, proves its cut-offs, and belongs to the log of the chain's headers."""

    def judge(entry: Entry, fund: Fund) -> str | None:
        answer, block = entry.reply["report"]["answer"], entry.reply["bound"]["block"]
        if "statement" in answer:
            return _statement_fault(entry, answer["statement"]["rows"], fund, case.resolve(entry.ask["after"]), block)
        return _holdings_fault(entry, answer["holdings"]["rows"], fund, block)

    for entry in case.history.answers("certificate"):
        yield entry, _proof_fault(case, entry) or case.judge_fund(entry, entry.reply["report"]["funds_version"], judge)


def _anchor_fault(case: Case, anchor: Json, at: int | str, size: int) -> str | None:
    """Judges a file's `bound` or `opening`."""
    chain, block, checkpoint = case.chain, case.resolve(at), anchor["checkpoint"]
    expected = {
        "block": block,
        "block_hash": chain.hashes[block],
        "time_ms": chain.times_ms[block],
        "cut_off_ms": moment_ms(at) if isinstance(at, str) else None,
        "inclusion": case.log.inclusion(block, size),
        "headers": ["0x" + header.hex() for header in chain.headers[block : checkpoint["height"] + 1]],
    }
    if chain.times_ms[checkpoint["height"]] < anchor.get("cut_off_ms", 0):
        return "its headers end before its cut-off"
    chain_id, height = chain.headers[0][:8], checkpoint["height"]
    message = b"corvid-checkpoint-v1" + chain_id + struct.pack("<Q", height) + _bytes(chain.hashes[height])
    return differ({name: anchor.get(name) for name in expected}, expected) or _signature_fault(
        case.history.setting["chain_key"], message, checkpoint["signature"]
    )


def _proof_fault(case: Case, entry: Entry) -> str | None:
    file, log, size = entry.reply, case.log, entry.reply["log"]["size"]
    if size > len(case.chain.hashes):
        return "its log passes the settled tip"
    anchors = [(file["bound"], entry.ask.get("at", file["bound"]["block"]))]
    if isinstance(entry.ask.get("after"), str):
        if "opening" not in file:
            return "it does not prove its start"
        anchors.append((file["opening"], entry.ask["after"]))
    for anchor, at in anchors:
        if fault := _anchor_fault(case, anchor, at, size):
            return fault
    if fault := differ(
        (file["log"]["root"], int(file["chain_id"])), (log.root(size), *struct.unpack_from("<Q", case.chain.headers[0]))
    ):
        return fault
    if (since := entry.ask.get("since")) and file["since"] != {
        "size": since,
        "root": log.root(since),
        "proof": log.consistency(since, size),
    }:
        return "its proof of consistency is wrong"
    content = json.dumps(
        {name: value for name, value in file.items() if name != "signature"},
        sort_keys=True,
        separators=(",", ":"),
        ensure_ascii=False,
    )
    digest = hashlib.sha256(content.encode()).digest()
    # `signing_keys` judges whether the file's own cluster key was the right one.
    return _signature_fault(file["cluster_key"], b"ledgerproof-evidence-v1" + digest, file["signature"])


def _signature_fault(key: str, message: bytes, signature: str) -> str | None:
    return None if is_signed(_bytes(key), message, _bytes(signature)) else f"it is not signed by {key}"


def _bytes(text: str) -> bytes:
    return bytes.fromhex(text[2:])
