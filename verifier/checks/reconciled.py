"""The bridges of matched transactions, and the classes of differences under a policy."""

from collections import defaultdict
from fractions import Fraction
from itertools import groupby, pairwise

from .basics import Json, require

STEPS = ["unrecorded", "not_on_chain", "duplicate", "wrong_amount", "wrong_period"]
CLASSES = ["material", "unpriced", "immaterial", "rounding", "excluded"]


def account(row: Json) -> tuple[str, str, int, str]:
    return row["fund"], row["token"], int(row.get("token_id", -1)), row.get("wallet", "")


def entry_key(entry: str) -> tuple[str, int, list[str], int, bool]:
    line, _date, _first, _last, _hash, token, token_id, amount, *wallet = entry.split(" ")
    return token, -1 if token_id == "-" else int(token_id), wallet, int(line), int(amount) < 0


def check_transactions(answer: Json, funds: list[Json]) -> None:
    in_order = all(a < b for entries in answer["entries"] for a, b in pairwise(map(entry_key, entries)))
    require(in_order and len(answer["entries"]) == len(funds), "the entries are out of order, or not the funds'")
    groups = [(key, list(rows)) for key, rows in groupby(answer["rows"], account)]
    require(all(a[0] < b[0] for a, b in pairwise(groups)), "a break is out of order")
    breaks = dict(groups)
    for bridge in answer["bridges"]:
        own = breaks.pop(account(bridge), [])
        sums = [sum(int(row["difference"]) for row in own if row["kind"] == kind) for kind in STEPS]
        ends = sum(sums) + int(bridge["rounding"]), int(bridge["books"]) - int(bridge["chain"])
        adds_up = sums == [int(bridge[kind]) for kind in STEPS] and set(ends) == {int(bridge["difference"])}
        require(adds_up, "a bridge does not add up")
    require(not breaks, "a break is in no bridge")


def check_period(answer: Json, opening: Json | None, bound: Json) -> None:
    def edge(of: Json) -> object:
        return of["block"], of.get("cut_off_ms", of["time_ms"])

    terms = answer["terms"]
    opens = edge(opening) == (terms["from_block"] - 1, terms.get("after_ms")) if opening else terms["from_block"] == 0
    closes = edge(bound) == (terms["to_block"], terms["at_ms"])
    in_order = terms["from_block"] <= terms["to_block"] <= answer["until_block"]
    require(opens and closes and in_order, "the period is not the one between the opening and the bound")


def check_comparison_version(version: int | None, answer: Json) -> None:
    if version is None:
        nets = "netting" in answer.get("terms", {}) or "netted" in answer.get("counts", {})
        fits = not nets and all(row.keys().isdisjoint(["without_hash", "negative_rows"]) for row in answer["rows"])
    else:
        fits = version in (2, 3, 4) and ("materiality" in answer or "terms" in answer)
    fits &= version in (3, 4) or "named_wallets" not in answer or answer.keys().isdisjoint(["materiality", "terms"])
    require(fits, "the answer's members are not those of its comparison_version")
    if version in (3, 4) and "netted" in answer.get("counts", {}):
        require(answer["terms"].get("netting") == "day", "a row is a day's net amount, which the user did not allow")


def is_rounding(row: Json, policy: Json, version: int) -> bool:
    books, chain, terms = int(row["books"]), int(row["chain"]), row.get("summed_rows", 1)
    unit: int = 10 ** max(0, row.get("decimals", 0) - policy.get("places", 255))
    if books == chain or books % unit:
        return books == chain
    if "truncated" not in policy:
        return bool(abs(books - chain) <= unit // 2 * terms)
    if terms > 1 and version > 1:
        negative: int = row.get("negative_rows", 0)
        return bool((negative - terms) * (unit - 1) <= books - chain <= negative * (unit - 1))
    return abs(books - chain) <= (unit - 1) * terms and (terms > 1 or abs(books) <= abs(chain))


def value_of(amount: str | int, priced: Json) -> Fraction:
    return Fraction(int(amount), 10 ** priced["decimals"]) * Fraction(priced["price"])


def check_class(row: Json, policy: Json, version: int, may_round: bool) -> None:
    is_qualitative = row["kind"] == "wallet_not_owned" or "wallet_not_owned" in row or "negative" in row
    value = None
    if "price" in row or "value" in row:
        require({"price", "value", "decimals"} <= row.keys(), "a value lacks its price, or a price its value")
        value = value_of(row["difference"], row)
        require(value == Fraction(row["value"]), "a value is not the difference times the price")
    require(
        ("gross_value" in row) == ("without_hash" in row and "value" in row), "a gross value is missing or needless"
    )
    if "gross_value" in row:
        value = value_of(abs(int(row["books"])) + abs(int(row["chain"])), row)
        require(value == Fraction(row["gross_value"]), "a gross value is not that of both sides")
    if may_round and not is_qualitative and is_rounding(row, policy, version):
        due = "rounding"
    elif row.get("class") == "excluded":
        due = "excluded"
    elif value is None:
        due = "unpriced"
    else:
        due = "immaterial" if abs(value) < Fraction(policy.get("threshold", 0)) and not is_qualitative else "material"
    is_summed = "summed_rows" not in row or (due == "rounding" and row["summed_rows"] > 1)
    is_cut = "negative_rows" not in row or (
        "truncated" in policy and 0 < row["negative_rows"] <= row.get("summed_rows", 0)
    )
    require(row.get("class") == due and is_summed and is_cut, "a class does not follow from the policy")


def is_out_of_proportion(materiality: Json) -> bool:
    threshold = Fraction(materiality["policy"].get("threshold", 0))
    return "compared_value" in materiality and threshold * 10 > Fraction(materiality["compared_value"])


def check_threshold(materiality: Json, version: int) -> None:
    policy = materiality["policy"]
    has_value = version >= 3 and "prices_sha256" in policy
    needs_value = "accept_threshold" in policy or (version >= 3 and "threshold" in policy)
    fits = ("compared_value" in materiality) == has_value and (has_value or not needs_value)
    require(fits, "the value compared is missing or needless")
    is_allowed = "accept_threshold" in policy or not is_out_of_proportion(materiality)
    require(is_allowed, "the threshold is above a tenth of the value compared, and the user did not accept that")


def check_materiality(answer: Json, version: int, may_round: bool) -> None:
    """Transactions have been matched with their rounding, so none of their breaks is due to it."""
    if "materiality" not in answer:
        assessment = ["class", "price", "value", "gross_value", "summed_rows", "negative_rows"]
        is_bare = all(row.keys().isdisjoint(assessment) for row in answer["rows"])
        require(is_bare, "a row has a class or a value, and there is no policy")
        return
    policy, classed = answer["materiality"]["policy"], defaultdict(list)
    require(bool(policy), "the policy is empty")
    check_threshold(answer["materiality"], version)
    for row in answer["rows"]:
        check_class(row, policy, version, may_round)
        classed[row["class"]].append(row)
    for bridge in answer.get("bridges", []):
        if bridge["rounding"] != "0":
            is_priced = {"price", "decimals"} <= bridge.keys()
            classed["rounding"].append({"value": value_of(bridge["rounding"], bridge)} if is_priced else {})
    totals = answer["materiality"]["totals"]
    require([it["class"] for it in totals] == [it for it in CLASSES if it in classed], "a class's total is missing")
    for total in totals:
        rows = classed[total["class"]]
        values = [Fraction(row["value"]) for row in rows if "value" in row]
        said = total["count"], total["without_price"], Fraction(total["net_value"]), Fraction(total["gross_value"])
        gross = sum(abs(Fraction(row.get("gross_value", row.get("value", 0)))) for row in rows)
        due = len(rows), len(rows) - len(values), sum(values), gross
        require(said == due, "a class's total is not that of its rows")


def set_aside(materiality: Json) -> dict[str, int]:
    policy, totals = materiality["policy"], materiality["totals"]
    counts = {f"differences set aside as {it['class']}": it["count"] for it in totals if it["class"] in CLASSES[2:]}
    small = [it for it in totals if it["class"] in ("immaterial", "rounding")]
    gross = sum(Fraction(it["gross_value"]) for it in small)
    if gross and "threshold" in policy and gross >= Fraction(policy["threshold"]):
        counts["small differences that together reach the threshold, so that the books do not agree"] = sum(
            it["count"] for it in small
        )
    counts["thresholds above a tenth of the value compared, which the user accepted"] = int(
        is_out_of_proportion(materiality)
    )
    return counts


def terms(answer: Json) -> list[str]:
    """What a reconciliation attests of how it was made."""
    named, materiality, said = answer.get("named_wallets", {}), answer.get("materiality", {}), []
    if named and "summed" not in named:
        said.append(f"that the funds compared wallet by wallet are {len(named['funds'])}")
    if "compared_value" in materiality:
        threshold = materiality["policy"].get("threshold")
        beside = f", beside a threshold of {threshold}" if threshold else ""
        said.append(f"that all that was compared is worth {materiality['compared_value']}{beside}")
    return said


def doubts(answer: Json) -> dict[str, int]:
    """What a reader of a reconciliation is to be warned of."""
    matches, named = answer.get("counts", {}), answer.get("named_wallets", {})
    counts = {
        "breaks": sum(row.get("class") not in CLASSES[2:] for row in answer["rows"]),
        "rows that match by amount and date alone": matches.get("without_hash", 0),
        "rows that match as a day's net amount": matches.get("netted", 0),
        "funds whose wallets were added up": len(named["funds"]) if "summed" in named else 0,
        "rows that name no wallet, and were compared with their fund's sum": named.get("without_wallet", 0),
        "funds whose rows name no wallet, and were compared by their sums": named.get("other_funds", 0),
    }
    return counts | (set_aside(answer["materiality"]) if "materiality" in answer else {})
