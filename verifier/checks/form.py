"""The members that a file may have, and the one valid form of each."""

import json
import re
from collections.abc import Callable
from datetime import date
from typing import Any

from .basics import Json, Rejected, require
from .reconciled import CLASSES, STEPS

MAX_FILE_BYTES = 256 << 20

Form = Callable[[Any], bool]


def text(pattern: str) -> Form:
    compiled = re.compile(pattern)
    return lambda value: isinstance(value, str) and compiled.fullmatch(value) is not None


def hexadecimal(size: int) -> Form:
    return text(f"0x[0-9a-f]{{{2 * size}}}")


def below(limit: int) -> Form:
    return lambda value: type(value) is int and value < limit


def array(item: Form) -> Form:
    return lambda value: isinstance(value, list) and all(map(item, value))


def nullable(form: Form) -> Form:
    return lambda value: value is None or form(value)


def record(optional: dict[str, Form] | None = None, /, **required: Form) -> Form:
    members = required | (optional or {})
    return lambda value: (
        isinstance(value, dict)
        and required.keys() <= value.keys() <= members.keys()
        and all(members[name](member) for name, member in value.items())
    )


NUMBER, STRING, AMOUNT = below(2**53), text("[^\ud800-\udfff]*"), text("0|-?[1-9][0-9]{0,99}")
HASH, ADDRESS, SIGNATURE, HEX = hexadecimal(32), hexadecimal(20), hexadecimal(64), text("0x(?:[0-9a-f]{2})*+")
FILE_NAME = text(r"(?!manifest\.json$)[0-9A-Za-z]([0-9A-Za-z _.~-]*[0-9A-Za-z])?")


def unsigned(bits: int) -> Form:
    return lambda value: AMOUNT(value) and 0 <= int(value) < 2**bits


def positive(value: object) -> bool:
    return NUMBER(value) and value != 0


def mark(value: object) -> bool:
    return value is True


ITEM = {"token_id": unsigned(256)}
LABEL = ITEM | {"symbol": STRING, "decimals": below(256), "undecoded": mark, "unexplained": mark, "negative": mark}


def rows(amounts: str, optional: dict[str, Form] | None = None, /, **others: Form) -> Form:
    return array(record(LABEL | (optional or {}), token=ADDRESS, **others, **dict.fromkeys(amounts.split(), AMOUNT)))


def money(value: object) -> bool:
    return isinstance(value, str) and DECIMAL(value) and len(value) <= 600


def entry(value: object) -> bool:
    """A booked transaction. An impossible date raises a ValueError, which rejects the file too."""
    if not (isinstance(value, str) and ENTRY(value)):
        return False
    line, day, first, last, _, _, token_id, amount, *_ = value.split(" ")
    is_dated = bool(date.fromisoformat(day)) and 0 <= int(last) - int(first) < 172_800_000 and int(last) < 2**64
    return is_dated and int(line) < 2**32 and (token_id == "-" or ITEM["token_id"](token_id)) and AMOUNT(amount)


WHOLE = "(0|[1-9][0-9]{0,19})"
DATED = rf"{WHOLE} [0-9]{{4}}(-[0-9][0-9]){{2}} {WHOLE} {WHOLE}"
ENTRY = text(DATED + r" (-|0x[0-9a-f]{64}) 0x[0-9a-f]{40} \S+ \S+( 0x[0-9a-f]{40})?")
DECIMAL, SMALL = text(r"(?!-0$)-?(0|[1-9][0-9]*)(\.[0-9]*[1-9])?"), below(2**32)
CLASS = text("|".join(CLASSES))
ASSESSMENT: dict[str, Form] = {"class": CLASS, "price": money, "value": money, "gross_value": money}
ASSESSMENT |= {"summed_rows": SMALL, "negative_rows": SMALL}
POLICY: dict[str, Form] = {"places": below(256), "truncated": mark, "threshold": money, "accept_threshold": mark}
MATERIALITY = record(
    {"compared_value": money},
    policy=record(POLICY | {"prices_sha256": HASH, "exclude_sha256": HASH}),
    totals=array(record(count=NUMBER, without_price=NUMBER, net_value=money, gross_value=money, **{"class": CLASS})),
)
NAMED_WALLETS = record({"summed": mark, "without_wallet": positive, "other_funds": positive}, funds=array(STRING))
COMPARISON: dict[str, Form] = {"omitted_funds": NUMBER, "materiality": MATERIALITY, "named_wallets": NAMED_WALLETS}
NAMED = ITEM | {"symbol": STRING, "decimals": below(256), "wallet": ADDRESS, "negative": mark}
SIDES = {"fund": STRING, "token": ADDRESS, "books": AMOUNT, "chain": AMOUNT, "difference": AMOUNT}
PLACE = {"block": NUMBER, "time": STRING, "movement": text("in|out|internal|joined|left")}
CANDIDATES = record(count=NUMBER, lines=array(SMALL), tx_hashes=array(HASH))
DETAILS = NAMED | ASSESSMENT | {"date": STRING, "tx_hash": HASH, "duplicate_of": SMALL, "candidates": CANDIDATES}
DETAILS |= {"without_hash": mark, "wallet_not_owned": mark}
UNMATCHED = SIDES | {"kind": text("|".join(STEPS)), "lines": array(SMALL)}
UNPLACED = record(DETAILS, **UNMATCHED)
PLACED = record(DETAILS | {"tx_index": SMALL, "event_index": SMALL}, **UNMATCHED, **PLACE)
KIND = text("differs|only_in_books|only_on_chain|wallet_not_owned")
ANSWERS = {
    "holdings": record(rows=rows("amount")),
    "statement": record(rows=rows("opening in out joined left closing internal"), from_block=NUMBER),
    "reconciliation": record(
        COMPARISON | {"books_hash": HASH, "not_in_books": array(STRING)},
        rows=rows("books chain difference", ASSESSMENT | {"wallet": ADDRESS}, fund=STRING, kind=KIND),
        books=array(record(ITEM | {"wallet": ADDRESS}, fund=STRING, token=ADDRESS, amount=AMOUNT)),
        books_sha256=HASH,
        matched=NUMBER,
    ),
    "transactions": record(
        COMPARISON,
        books_sha256=HASH,
        zone=STRING,
        terms=record(
            {"after_ms": NUMBER, "netting": text("transaction|day")},
            from_block=NUMBER,
            to_block=NUMBER,
            at_ms=NUMBER,
            window_days=below(2**16),
        ),
        until_block=NUMBER,
        until_hash=HASH,
        counts=record(
            {"netted": positive}, matched=NUMBER, without_hash=NUMBER, outside_period=NUMBER, need_no_row=NUMBER
        ),
        decimals=array(record(token=ADDRESS, decimals=below(256))),
        rows=array(lambda value: PLACED(value) or UNPLACED(value)),
        bridges=array(
            record(
                NAMED | {"first_divergent_block": NUMBER, "price": money},
                **SIDES,
                **dict.fromkeys([*STEPS, "opening", "rounding"], AMOUNT),
            )
        ),
        entries=array(array(entry)),
    ),
}
HOLD = record(wallet=ADDRESS, from_block=NUMBER, to_block=nullable(NUMBER))
CHECKPOINT = record(height=NUMBER, hash=HASH, signature=SIGNATURE)
BOUND = record(
    {"cut_off_ms": NUMBER},
    block=NUMBER,
    time_ms=NUMBER,
    block_hash=HASH,
    checkpoint=CHECKPOINT,
    headers=array(HEX),
    inclusion=array(HASH),
)
HEAD, SINCE = record(size=NUMBER, root=HASH), record(size=NUMBER, root=HASH, proof=array(HASH))
PARTS = {
    "since": SINCE,
    "extension": record(log=HEAD, beginnings=array(SINCE), blocks=array(BOUND)),
    "bound": BOUND,
    "opening": BOUND,
    "dispute": record(lower=CHECKPOINT, other=CHECKPOINT),
    "event": record(
        tx_index=NUMBER,
        event_index=NUMBER,
        tx_hash=HASH,
        contract=ADDRESS,
        topics=array(HASH),
        data=HEX,
        block_body=HEX,
    ),
    "package": record(
        {"prepared_by": STRING, "from_block": NUMBER, "after_ms": NUMBER},
        period=STRING,
        files=array(record({"fund": STRING}, name=FILE_NAME, sha256=HASH)),
        **dict.fromkeys(["closed_ms", "issued_ms", "funds_version", "tokens_version", "decoder_version"], NUMBER),
    ),
    "report": record(
        {
            "tokens_version": NUMBER,
            "funds_digest": HASH,
            "tokens_digest": HASH,
            "decoder_digest": HASH,
            "token_rules": array(record(token=ADDRESS, rule=text("wrapped|non_fungible|indexed_amount|unread"))),
            "unexplained": record(wallet_events=NUMBER, tokens=NUMBER, harmless_version=NUMBER),
            "counts_items": mark,
            "omits_ether_logs": mark,
            "coin_logs": ADDRESS,
            "comparison_version": NUMBER,
            "negative_balances": positive,
            "judges_wallets": mark,
            "shared_wallets": array(record(wallet=ADDRESS, funds=array(STRING), other_funds=NUMBER)),
        },
        funds_version=NUMBER,
        decoder_version=NUMBER,
        undecoded=record(wallet_events=NUMBER, tokens=NUMBER),
        funds=array(record(name=nullable(STRING), wallets=array(HOLD))),
        answer=lambda value: record(ANSWERS)(value) and len(value) == 1,
        row_count=NUMBER,
        rows_hash=HASH,
    ),
}
FILE = record(
    PARTS | {"finality": record(ethereum=record(quorum=below(256), signature=SIGNATURE))},
    format=text("ledgerproof-evidence-v[1-5]"),
    chain_id=unsigned(64),
    chain_key=HASH,
    cluster_key=HASH,
    log=HEAD,
    signature=SIGNATURE,
)


def needs_v2(document: Json) -> bool:
    """Whether it has a member that the first format lacks."""
    report = document.get("report", {})
    lists = (answer.get(name, []) for answer in report.get("answer", {}).values() for name in ("rows", "books"))
    has_item = any("token_id" in row for listed in lists for row in listed)
    is_matched = any(kind == "transactions" or "materiality" in it for kind, it in report.get("answer", {}).items())
    return "package" in document or "counts_items" in report or has_item or is_matched


def needs_v4(report: Json) -> bool:
    """Whether it has a member that the third format lacks."""
    names_wallets = any("named_wallets" in answer for answer in report.get("answer", {}).values())
    has_member = "negative_balances" in report or "coin_logs" in report
    return has_member or report.get("comparison_version", 2) != 2 or names_wallets


def needs_v5(report: Json) -> bool:
    """Whether it has a member that the fourth format lacks."""
    has_others = any("other_funds" in answer.get("named_wallets", {}) for answer in report.get("answer", {}).values())
    return "judges_wallets" in report or report.get("comparison_version", 3) > 3 or has_others


def needed_format(document: Json) -> str:
    """The first that has all of its members."""
    if needs_v5(document.get("report", {})):
        return "v5"
    if needs_v4(document.get("report", {})):
        return "v4"
    of_v3 = {"report": {"comparison_version", "omits_ether_logs"}, "package": {"from_block", "after_ms"}}
    if "extension" in document or any(names.intersection(document.get(part, ())) for part, names in of_v3.items()):
        return "v3"
    return "v2" if needs_v2(document) else "v1"


def parse(file: bytes) -> Json:
    def members(pairs: list[tuple[str, Any]]) -> Json:
        require(len(dict(pairs)) == len(pairs), "a member is repeated")
        return dict(pairs)

    def number(digits: str) -> int:
        require(not digits.startswith("-"), "a number has a sign")
        return int(digits)

    require(len(file) <= MAX_FILE_BYTES, "the file is too large")
    try:
        document: Json = json.loads(file.decode("utf-8-sig"), object_pairs_hook=members, parse_int=number)
    except (ValueError, RecursionError) as error:
        raise Rejected(f"the file is not JSON: {error}") from error
    require(FILE(document), "a member is missing, unknown or not in its one valid form")
    parts = (PARTS.keys() & document.keys()) - {"opening", "extension"}
    is_bounded = parts - {"since"} in ({"bound", "report"}, {"bound", "event"}, {"bound", "package"})
    require(is_bounded or parts in ({"since"}, {"dispute"}), "it claims nothing")
    require(document["format"].endswith(needed_format(document)), "its members are not those of its format")
    return document
