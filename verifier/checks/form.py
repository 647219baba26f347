"""The members that a file may have, and the one valid form of each."""

import json
import re
from collections.abc import Callable
from typing import Any

from .basics import Json, Rejected, require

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


def mark(value: object) -> bool:
    return value is True


ITEM = {"token_id": unsigned(256)}
LABEL = ITEM | {"symbol": STRING, "decimals": below(256), "undecoded": mark, "unexplained": mark}


def rows(amounts: str, optional: dict[str, Form] | None = None, /, **others: Form) -> Form:
    return array(record(LABEL | (optional or {}), token=ADDRESS, **others, **dict.fromkeys(amounts.split(), AMOUNT)))


KIND = text("differs|only_in_books|only_on_chain|wallet_not_owned")
ANSWERS = {
    "holdings": record(rows=rows("amount")),
    "statement": record(rows=rows("opening in out joined left closing internal"), from_block=NUMBER),
    "reconciliation": record(
        {"books_hash": HASH, "omitted_funds": NUMBER, "not_in_books": array(STRING)},
        rows=rows("books chain difference", {"wallet": ADDRESS}, fund=STRING, kind=KIND),
        books=array(record(ITEM, fund=STRING, token=ADDRESS, amount=AMOUNT)),
        books_sha256=HASH,
        matched=NUMBER,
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
PARTS = {
    "since": record(size=NUMBER, root=HASH, proof=array(HASH)),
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
        {"prepared_by": STRING},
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
    format=text("ledgerproof-evidence-v[12]"),
    chain_id=unsigned(64),
    chain_key=HASH,
    cluster_key=HASH,
    log=record(size=NUMBER, root=HASH),
    signature=SIGNATURE,
)


def needs_v2(document: Json) -> bool:
    """Whether it has a member that the first format lacks."""
    report = document.get("report", {})
    lists = (answer.get(name, []) for answer in report.get("answer", {}).values() for name in ("rows", "books"))
    has_item = any("token_id" in row for listed in lists for row in listed)
    return "package" in document or "counts_items" in report or has_item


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
    parts = (PARTS.keys() & document.keys()) - {"opening"}
    is_bounded = parts - {"since"} in ({"bound", "report"}, {"bound", "event"}, {"bound", "package"})
    require(is_bounded or parts in ({"since"}, {"dispute"}), "it claims nothing")
    require(document["format"].endswith("v2") == needs_v2(document), "its members are not those of its format")
    return document
