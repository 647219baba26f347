"""The wallets that a reconciliation names, against its funds' holds and what it says that it compared."""

from itertools import pairwise

from .basics import Json, require
from .reconciled import account

ZERO_ADDRESS = "0x" + "00" * 20


def owned_in(funds: list[Json], first: int, last: int) -> set[tuple[str, str]]:
    """Each fund's name with each wallet that it owns at one of these blocks."""
    holds = ((fund["name"], hold, max(first, hold["from_block"])) for fund in funds for hold in fund["wallets"])
    return {
        (name, it["wallet"]) for name, it, at in holds if at <= last and (it["to_block"] is None or at < it["to_block"])
    }


def by_wallet(answer: Json) -> set[str]:
    named = answer.get("named_wallets", {})
    return set() if "summed" in named else set(named.get("funds", []))


def check_named(answer: Json, funds: list[Json], without_wallet: int) -> None:
    if (named := answer.get("named_wallets")) is not None:
        names = named["funds"]
        is_counted = 0 < len(names) + named.get("other_funds", 0) <= len(funds)
        are_certified = is_counted and set(names) <= {fund["name"] for fund in funds}
        fits = are_certified and all(a < b for a, b in pairwise(names))
        require(fits and named.get("without_wallet", 0) == without_wallet, "named_wallets does not fit the books")


def check_wallets_of_balances(answer: Json, funds: list[Json], block: int) -> None:
    owned, apart = owned_in(funds, block, block), by_wallet(answer)
    for row in answer["rows"] + answer["books"]:
        is_owned = (row["fund"], row.get("wallet")) in owned
        if row.get("kind") == "wallet_not_owned":
            require("wallet" in row, "a break's wallet does not fit its kind")
            require(row["chain"] == "0" and not is_owned, "a wallet's break is false")
        elif "wallet" in row:
            require(is_owned and row["fund"] in apart, "a row names a wallet that was not compared")
    unnamed = [it for it in answer["books"] if "wallet" not in it and it["fund"] in apart]
    check_named(answer, funds, len(unnamed))
    if "books_hash" in answer:
        others = (it for it in answer["books"] if "wallet" in it or it["fund"] not in apart)
        require(all(it["amount"] == "0" for it in others), "books that are named by their digest list an amount")


def check_wallets_of_transactions(answer: Json, funds: list[Json], version: int) -> None:
    terms, apart = answer["terms"], by_wallet(answer)
    owned = owned_in(funds, terms["from_block"] - 1, terms["to_block"])

    def fits(fund: str, wallet: str) -> bool:
        """Among sums, only the rows of a wallet that the fund does not own keep its name."""
        if fund in apart:
            return bool(wallet)
        return not wallet or ("named_wallets" in answer and (fund, wallet) not in owned)

    for fund, entries in zip(funds, answer["entries"], strict=True):
        wallets = {"".join(entry.split(" ")[8:]) for entry in entries}
        require(all(fits(fund["name"], it) for it in wallets), "an entry's wallet does not fit named_wallets")
    marks = {}
    for bridge in answer["bridges"]:
        name, wallet = bridge["fund"], bridge.get("wallet", "")
        is_exempt = wallet == ZERO_ADDRESS if wallet else (name, ZERO_ADDRESS) in owned
        negative = version >= 3 and not is_exempt and min(int(bridge["opening"]), int(bridge["chain"])) < 0
        negative |= version >= 4 and wallet != ZERO_ADDRESS and "negative" in bridge
        require(fits(name, wallet) and ("negative" in bridge) == negative, "a bridge's wallet or mark is false")
        marks[account(bridge)] = negative, bool(wallet) and (name, wallet) not in owned
    are_marked = all(("negative" in row, "wallet_not_owned" in row) == marks[account(row)] for row in answer["rows"])
    require(are_marked, "a break's marks do not fit its balances or its wallet")
    check_named(answer, funds, 0)
