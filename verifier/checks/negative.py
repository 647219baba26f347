"""Finds a report's negative balances from its amounts, so that a file which marks none is warned of too."""

from .basics import Json, require

ZERO_ADDRESS = "0x" + "00" * 20


def exempt(report: Json, first: int, last: int) -> set[str | None]:
    """The funds that own the zero address at any block from `first` through `last`. Their sums are not judged."""
    return {
        fund["name"]
        for fund in report["funds"]
        for hold in fund["wallets"]
        if hold["wallet"] == ZERO_ADDRESS
        and hold["from_block"] <= last
        and (hold["to_block"] is None or max(first, hold["from_block"]) < hold["to_block"])
    }


def judged_rows(report: Json, block: int) -> list[tuple[bool, bool]]:
    """For each row that can be marked, whether it has a negative balance, and whether it is marked."""
    ((kind, answer),) = report["answer"].items()
    before, at_end = max(answer.get("from_block", 0) - 1, 0), exempt(report, block, block)
    unjudged = {"amount": at_end, "closing": at_end, "opening": exempt(report, before, before)}
    unjudged |= dict.fromkeys(["joined", "left"], exempt(report, before, block))

    def is_negative(row: Json) -> bool:
        if kind == "reconciliation":
            is_exempt = row["wallet"] == ZERO_ADDRESS if "wallet" in row else row["fund"] in at_end
            return int(row["chain"]) < 0 and not is_exempt
        return any(int(row.get(name, 0)) < 0 and not funds for name, funds in unjudged.items())

    return [(is_negative(row), "negative" in row) for row in answer["rows"] if kind != "transactions"]


def count_negative(report: Json, block: int) -> int:
    """The larger of the stated count and of what the file's own amounts show."""
    ((kind, answer),) = report["answer"].items()
    count, at_end = sum(is_negative for is_negative, _ in judged_rows(report, block)), exempt(report, block, block)
    if kind == "reconciliation":
        # An entry that has no break is the chain's balance.
        booked = {key(entry) for entry in answer["books"] if int(entry["amount"]) < 0 and entry["fund"] not in at_end}
        count += len(booked - {key(row) for row in answer["rows"] if row["kind"] != "wallet_not_owned"})
    elif kind == "transactions":
        before = max(answer["terms"]["from_block"] - 1, 0)
        sides = {"opening": exempt(report, before, before), "chain": at_end}
        for bridge in answer["bridges"]:
            count += any(int(bridge[name]) < 0 and bridge["fund"] not in funds for name, funds in sides.items())
    return max(count, int(report.get("negative_balances", 0)))


def key(row: Json) -> tuple[str, str, str | None, str | None]:
    return row["fund"], row["token"], row.get("token_id"), row.get("wallet")


def check_negative(report: Json, block: int) -> None:
    """A file that counts negative balances marks those rows, and no others unless it judges wallets."""
    ((kind, answer),) = report["answer"].items()
    rows, stated = judged_rows(report, block), report.get("negative_balances", 0)
    by_wallets = "judges_wallets" in report
    has_marks = stated > 0 or report.get("comparison_version", 1) >= 3
    for row, (is_negative, is_marked) in zip(answer["rows"], rows, strict=False):
        is_right = is_marked == (is_negative and has_marks) or (is_marked and by_wallets and "wallet" not in row)
        require(is_right, "the rows that are marked as negative are not those with a negative balance")
    marked, has_all_rows = sum(is_marked for _, is_marked in rows), kind in ("holdings", "statement") and not by_wallets
    fits = stated == marked if has_all_rows else stated >= max(marked, by_wallets)
    require(fits, "negative_balances is not the count of its rows")
