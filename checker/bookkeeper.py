"""Writes a fund's books from what the cluster says, plants errors in them, and has them reconciled."""

from collections import Counter
from collections.abc import Callable, Iterable
from datetime import datetime, timedelta
from itertools import groupby
from random import Random

from checker.accounts import SIGN
from checker.chain import Asset
from checker.history import Ask, Entry, Json
from checker.queries import TOKENS

PAGE = 120
LONG_AGO, FAR_AHEAD = "2001-01-01T00:00:00Z", "2099-01-01T00:00:00Z"
GRAIN = timedelta(minutes=1)
"""The most that a time in the books may stand for."""
ERRORS = ("unrecorded", "wrong_amount", "duplicate", "wrong_period")
"""Each takes a movement of its own. `not_on_chain` needs none."""

PLACES, PRICE, THRESHOLD = 2, "2.5", 1000
MATERIAL_TOKENS = 400
"""So many whole tokens are worth just the threshold."""
LEAST_DECIMALS = 6
PLANS = {
    "every_class": ["nearest", "farther", "excluded", "unpriced", "just_under", "just_at"],
    "agreeing": ["nearest", "excluded", "half"],
    "aggregate": ["half", "minus_half"],
}
"""The differences that are planted, each in a token of its own."""
BUSIEST_TOKENS = "select token from transfers group by 1 order by count(*) desc, 1 limit 40"


class Bookkeeper:
    """A reconciliation tells whether the fund had enough for its errors. The judge is not told where they are."""

    def __init__(self, call: Callable[[str, Ask], Entry], random: Random) -> None:
        self._call, self._random = call, random

    def list_tokens(self) -> None:
        """Gives some tokens decimals, which prices need, unless the cluster has a list."""
        listed = self._call("sql", {"sql": TOKENS})
        if (
            listed.answered
            and not listed.reply["rows"]
            and (busy := self._call("sql", {"sql": BUSIEST_TOKENS})).answered
        ):
            cells = ([token, f"BUSY{token[2:10]}", LEAST_DECIMALS] for (token,) in busy.reply["rows"])
            self._call("import_tokens", {"body": _csv("token,symbol,decimals", cells)})

    def reconcile_transactions(self, fund: str, after: int) -> bool:
        page = self._call("movements", {"fund": fund, "after": after, "limit": PAGE})
        moves = _whole_blocks_of_transfers(page.reply["movements"]) if page.answered else []
        if not moves:
            return False
        # The last of these blocks is left out of the period.
        after, until = moves[0]["block"] - 1, moves[-1]["block"]
        counts = Counter((Asset.of(move), move["tx_hash"]) for move in moves)
        rows = [move | {"amount": int(move["amount"]) * SIGN[move["kind"]]} for move in moves]
        rows = [row for row in rows if row["amount"]]
        alone = [row for row in rows if counts[Asset.of(row), row["tx_hash"]] == 1]
        inside = [row for row in alone if row["block"] < until]
        if len(inside) < len(ERRORS):
            return False
        date = inside[0]["time"]
        omitted, wrong, doubled, early = self._random.sample(inside, len(ERRORS))
        rows.remove(omitted)
        wrong["amount"] += wrong["amount"] // abs(wrong["amount"])
        early["time"] = LONG_AGO
        for row in rows:
            if row["block"] == until:
                row["time"] = FAR_AHEAD
        if datetime.fromisoformat(moves[-1]["time"]) > datetime.fromisoformat(date) + GRAIN:
            for late in alone[len(inside) :][:1]:
                late["time"] = date
        rows += [doubled, omitted | {"tx_hash": "0x" + self._random.randbytes(32).hex()}]
        cells = ([fund, it["time"], it["tx_hash"], it["token"], it.get("token_id", ""), it["amount"]] for it in rows)
        ask = {"fund": fund, "after": after, "at": until - 1, "until": until, "unit": "base", "exact_digits": True}
        body = _csv("fund,date,tx_hash,token,token_id,amount", cells)
        return self._call("transactions", ask | {"body": body, "funds_version": page.reply["funds_version"]}).answered

    def reconcile_with_policy(self, held: Entry, plan: str) -> bool:
        fund, rows = held.ask["fund"], held.reply["holdings"]
        decimals = {row["token"]: row["decimals"] for row in rows if "decimals" in row and "token_id" not in row}
        books = {Asset.of(row): int(row["amount"]) for row in rows}
        fit = [token for token, places in decimals.items() if places >= LEAST_DECIMALS]
        fit = [token for token in fit if books[Asset(token)] % 10 ** (decimals[token] - PLACES)]
        fit = [token for token in fit if books[Asset(token)] > 0]
        if len(fit) < len(PLANS[plan]):
            return False
        tokens = dict(zip(PLANS[plan], self._random.sample(fit, len(PLANS[plan])), strict=True))
        for error, token in tokens.items():
            books[Asset(token)] += _difference(error, books[Asset(token)], 10 ** decimals[token])
        cells = ([fund, asset.token, asset.fields["token_id"] or "", amount] for asset, amount in books.items())
        form = {
            "books": _csv("fund,token,token_id,amount", cells),
            "prices": _csv("token,price", ([token, PRICE] for error, token in tokens.items() if error != "unpriced")),
        }
        if "excluded" in tokens:
            form["exclude"] = _csv("token", [[tokens["excluded"]]])
        ask: Ask = {"fund": fund, "at": held.reply["block"], "unit": "base", "exact_digits": True, "form": form}
        note = {"part": plan, "decimals": {token: decimals[token] for token in tokens.values()}}
        policy = {"places": PLACES, "threshold": THRESHOLD, "funds_version": held.reply["funds_version"]}
        return self._call("assess", ask | policy | {"accept_threshold": True, "note": note}).answered


def _whole_blocks_of_transfers(page: list[Json]) -> list[Json]:
    """The longest run in which no wallet joins or leaves. The page's last block may be cut."""
    unfit = {row["block"] for row in page[-1:] + [row for row in page if not row.get("tx_hash")]}
    runs = [list(run) for is_unfit, run in groupby(page, lambda row: row["block"] in unfit) if not is_unfit]
    return max(runs, key=len, default=[])


def _difference(error: str, amount: int, whole: int) -> int:
    step, material = whole // 10**PLACES, MATERIAL_TOKENS * whole
    nearest, farther = sorted([-(amount % step), -amount % step], key=abs)
    sizes = {"nearest": nearest, "farther": farther, "just_under": material - 1}
    return int((sizes | {"half": material // 2, "minus_half": -material // 2}).get(error, material))


def _csv(heading: str, rows: Iterable[list[Json]]) -> str:
    return "".join(",".join(map(str, row)) + "\n" for row in [[heading], *rows])
