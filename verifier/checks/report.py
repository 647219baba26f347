"""What can be checked of a report without the chain."""

from itertools import pairwise

from .basics import Json, digest, raw, require
from .negative import check_negative
from .reconciled import check_comparison_version, check_materiality, check_transactions
from .wallets import check_wallets_of_balances, check_wallets_of_transactions


def rises(entries: list[Json], *names: str) -> bool:
    """An entry that lacks a member comes first. IDs compare as numbers."""
    keys = [[int(it.get(name, -1)) if name == "token_id" else it.get(name, "") for name in names] for it in entries]
    return all(before < after for before, after in pairwise(keys))


def total(row: Json, names: str) -> int:
    return sum(int(row[name]) for name in names.split())


def check_report(report: Json, block: int) -> None:
    ((kind, answer),) = report["answer"].items()
    lines, funds = answer["rows"], report["funds"]
    ordered = answer.get("bridges", lines)
    require(rises(ordered, "fund", "token", "token_id", "wallet"), "a row is repeated or out of order")
    require(len(lines) == report["row_count"], "a row was removed or added")
    require(digest(lines) == raw(report["rows_hash"]), "a row was altered")
    require(rises(report.get("token_rules", []), "token"), "a token's rule is repeated or out of order")
    require(rises(report.get("shared_wallets", []), "wallet"), "a shared wallet is repeated or out of order")
    check_comparison_version(report.get("comparison_version"), answer)
    if kind in ("reconciliation", "transactions"):
        require(all(total(row, "books") == total(row, "chain difference") for row in lines), "a row does not add up")
        require(all(fund["name"] is not None for fund in funds) and rises(funds, "name"), "the funds are out of order")
        check_materiality(answer, report.get("comparison_version", 1), may_round=kind == "reconciliation")
    if kind == "transactions":
        require(rises(answer["decimals"], "token"), "a token's decimals are repeated or out of order")
        check_transactions(answer, funds)
        check_wallets_of_transactions(answer, funds, report.get("comparison_version", 1))
    elif kind == "reconciliation":
        check_wallets_of_balances(answer, funds, block)
        require(rises(answer["books"], "fund", "token", "token_id", "wallet"), "the books are out of order")
    else:
        require(len(funds) == 1, "there is not exactly one fund")
        holds = [(hold["from_block"], hold["to_block"]) for hold in funds[0]["wallets"]]
        require(funds[0]["name"] is not None or holds == [(0, None)], "it is not of one wallet at every block")
    if kind == "statement":
        require(answer["from_block"] <= block, "the statement starts after its bound")
        adds_up = all(total(row, "opening in joined") == total(row, "out left closing") for row in lines)
        require(adds_up, "a row does not add up")
    check_negative(report, block)
