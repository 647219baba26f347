"""What an accepted file proves, attests and warns of, in words."""

from collections import Counter

from .basics import Json
from .chains import chain_name, chain_warnings
from .negative import count_negative
from .package import unchecked_starts
from .reconciled import doubts, terms
from .superseded import false_ether, superseded


def claims(document: Json, listed: list[Json] | None) -> str:
    """What an accepted file proves, and what is only the cluster's word. `listed` is a package's certificates."""
    proved = ["who signed it"]
    attested = ["each log's size", "that all the log's blocks are the chain's, stored whole and undisputed"]
    if "bound" in document:
        proved.append(f"that block {document['bound']['block']} is settled and in the log, and any cut-off")
    facts = {"since": "that the log extends the earlier one", "event": "that the event is in its block"}
    proved += [fact for part, fact in facts.items() if part in document]
    if dispute := document.get("dispute"):
        proved.append("that the chain signed both checkpoints")
        is_proved = dispute["lower"]["height"] == dispute["other"]["height"]
        (proved if is_proved else attested).append("that no one history has both")
    if "event" in document and "finality" in document:
        attested.append("the hash of the event's transaction")
    if "report" in document:
        attested.append("the whole report: its rows, wallets, tokens' rules, books, prices, versions and counts")
        attested += [term for answer in document["report"]["answer"].values() for term in terms(answer)]
    if package := document.get("package"):
        attested.append(f"when the period {package['period']!a} was closed, who prepared its package, and its index")
    if listed is None:
        lines = [f"{what}: {count}" for what, count in warnings(document).items()]
        lines += ["the files that it lists were not checked: name the package's folder"] * ("package" in document)
    else:
        proved.append(f"that the folder has just the listed files, with {len(listed)} valid certificates of that block")
        attested.append("each certificate's whole report")
        counts = Counter(what for certificate in listed for what in warnings(certificate))
        lines = [f"certificates with {what}: {count}" for what, count in counts.items()]
        lines += unchecked_starts(document["package"], listed)
    if package and any(entry["name"] == "openings.csv" for entry in package["files"]):
        lines.append("some opening balances differ from the closing ones of the period before: openings.csv lists them")
    if "finality" in document and ("report" in document or listed):
        lines.append("the rows leave out the native coin, which has no events")
    warned = "".join(f"  WARNING: {line}.\n" for line in chain_warnings(document) + lines)
    said = [f"is of {chain_name(document)}", f"proves {'; '.join(proved)}", f"only attests {'; '.join(attested)}"]
    return warned + "\n".join(f"  It {line}." for line in said) + trust(document)


def warnings(document: Json) -> dict[str, int]:
    report = document.get("report", {})
    other_funds = report.get("answer", {}).get("reconciliation", {}).get("not_in_books", [])
    has_unread = any(listed["rule"] == "unread" for listed in report.get("token_rules", []))
    negative = count_negative(report, document["bound"]["block"]) if report else 0
    counts = {
        "negative balances, which show that events are missing or misread": negative,
        "funds that it names and does not certify": len(other_funds),
        "wallets that several funds own at once": len(report.get("shared_wallets", [])),
        "tokens' events that are in no balance, or are counted by a guess": report.get("unexplained", {}).get(
            "wallet_events"
        ),
        "undecoded events that may be an unread token's transfers": has_unread and report["undecoded"]["wallet_events"],
        "tokens that have emitted events which no rule counts": report.get("unexplained", {}).get("tokens"),
    } | false_ether(document)
    for answer in report.get("answer", {}).values():
        counts |= doubts(answer) | superseded(answer, report) if "books_sha256" in answer else {}
    return {what: count for what, count in counts.items() if count}


def trust(document: Json) -> str:
    if "finality" not in document or "bound" not in document:
        return ""
    checkpoint, quorum = document["bound"]["checkpoint"], document["finality"]["ethereum"]["quorum"]
    return (
        f"\n  It trusts the finality signer that block {checkpoint['height']} is finalized with the hash "
        f"{checkpoint['hash']}. The signer takes the word of its endpoints, of which at least {quorum} must agree."
    )
