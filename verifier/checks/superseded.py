"""What a certificate of 0.5.0 or 0.6.0 may have let pass by a rule that has been corrected since."""

from .basics import Json
from .chains import ETHER_LOGS, coin_logs


def false_ether(document: Json) -> dict[str, int]:
    """A chain logs some moves of its native coin as transfers of one address. They add up to no balance."""
    report, counts = document.get("report", {}), {}
    if "finality" not in document:
        return {}
    answers = report.get("answer", {}).values()
    tokens = [row["token"] for answer in answers for row in answer.get("bridges", answer["rows"])]
    if "omits_ether_logs" not in report:
        what = "rows that take ether's logs for a token (by a rule of 0.5.0, since corrected: certify again)"
        counts[what] = tokens.count(ETHER_LOGS)
    if "coin_logs" not in report and (coin := coin_logs(document)) != ETHER_LOGS:
        what = "rows that take the native coin's logs for a token (by a rule of 0.6.0, since corrected: certify again)"
        counts[what] = tokens.count(coin)
    return counts


def of_transactions(answer: Json, report: Json) -> dict[str, int]:
    funds = zip(report["funds"], answer["entries"], strict=True)
    pooled = {it["token"] for it in report.get("token_rules", []) if it["rule"] == "non_fungible"}
    hashed, of_pooled = set(), 0
    for name, entry in ((fund["name"], entry) for fund, entries in funds for entry in entries):
        line, *_, tx_hash, token, _id, _amount = entry.split(" ")
        of_pooled += token in pooled
        if tx_hash != "-":
            hashed.add((name, int(line)))
    slips = (row for row in answer["rows"] if (row["kind"], row.get("class")) == ("wrong_amount", "immaterial"))
    guesses = sum(hashed.isdisjoint((row["fund"], line) for line in row["lines"]) for row in slips)
    return {
        "rows with no hash that were valued by their difference from a like movement": guesses,
        "rows with no hash that could pass for a day's net amount": answer["counts"]["without_hash"],
        "rows whose items were not compared": of_pooled,
    }


def superseded(answer: Json, report: Json) -> dict[str, int]:
    """The file does not say how its books were read, so all is counted that a rule could have let pass."""
    if report.get("comparison_version", 1) >= 4:
        return {}
    what = "sums of wallets' rows that passed as rounding (by a rule of 0.7.0, since corrected: reconcile again)"
    summed = {what: sum("summed_rows" in row for row in answer["rows"])}
    return summed if report.get("comparison_version") == 3 else of_earlier_rules(answer, report) | summed


def of_earlier_rules(answer: Json, report: Json) -> dict[str, int]:
    classes = [row.get("class") for row in answer["rows"]]
    if "comparison_version" in report:
        guessed = 0 if "netting" in answer.get("terms", {}) else answer.get("counts", {}).get("netted", 0)
        later = "(by a rule of 0.6.0, since corrected: reconcile again)"
        immaterial = "immaterial differences that may rest on scaled prices or a negative balance"
        return {
            f"{immaterial} {later}": classes.count("immaterial"),
            f"rows that were taken for a day's net amount unasked {later}": guessed,
        }
    counts = {
        "immaterial differences that may rest on a guessed unit or a wrong price": classes.count("immaterial"),
        "differences that may have been excluded by a symbol": classes.count("excluded"),
    }
    if "truncated" in answer.get("materiality", {}).get("policy", {}):
        rounded = (row for row in answer["rows"] if row["class"] == "rounding")
        raised = sum(int(row["books"]) * int(row["difference"]) > 0 for row in rounded)
        bridged = sum(bridge["rounding"] != "0" for bridge in answer.get("bridges", []))
        counts["truncated sums that could have more than the chain"] = raised + bridged
    counts |= of_transactions(answer, report) if "entries" in answer else {}
    return {f"{what} (by a rule of 0.5.0, since corrected: reconcile again)": count for what, count in counts.items()}
