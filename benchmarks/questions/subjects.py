"""Picks what to ask about, from the fund list and a few short runs of blocks."""

import random
from collections import Counter
from collections.abc import Callable
from datetime import date, timedelta

from checker.chain import TRANSFER

from .cluster import Cluster, Rows

SAMPLES = 40
SAMPLE_TRANSFERS = 1000
COMMON_RANK = 100


def _month_start(day: date, months_back: int) -> date:
    year, month = divmod(day.year * 12 + day.month - 1 - months_back, 12)
    return date(year, month + 1, 1)


class Subjects:
    """Each draw has another fund, wallet, rare token and transaction, so that no cache has met them."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._chance = random.Random(seed)
        (_, first_time), (block, time) = cluster.rows(
            f"select block, time from blocks where block in (0, {cluster.at}) order by block"
        )
        first_day, today = date.fromisoformat(first_time[:10]), date.fromisoformat(time[:10])
        month_ends = [_month_start(today, back) - timedelta(1) for back in range(12)]
        quarter_end = _month_start(today, (today.month - 1) % 3)
        self._fixed = {
            "block": str(block),
            "quarter_start": f"'{_month_start(quarter_end, 3)}'",
            "quarter_end": f"'{quarter_end}'",
            "last_week": f"'{quarter_end - timedelta(7)}'",
            "month_ends": ", ".join(f"'{day}Z'" for day in month_ends if day >= first_day),
        }
        funds = [row[0] for row in cluster.rows("select fund from funds group by fund order by count(*), fund")]
        self._funds = funds[len(funds) * 45 // 100 : len(funds) * 55 // 100 + 1]
        sample: Rows = []
        places: Counter[str] = Counter()
        for start in self._chance.sample(range(block // 2, block), SAMPLES):
            rows = cluster.rows(
                f"""select token, sender, tx_hash from transfers where block >= {start}
                order by block, tx_index, event_index limit {SAMPLE_TRANSFERS}"""
            )
            sample += rows
            places.update(sorted({row[0] for row in rows}))
        tokens, senders = (Counter(row[nth] for row in sample).most_common() for nth in (0, 1))
        # A token may be busy for one transaction alone, so places count before transfers.
        self._tokens = sorted((token for token, _ in tokens), key=lambda token: -places[token])
        self._rare = [token for token, count in tokens if count == tokens[-1][1]]
        self._wallets = [wallet for wallet, count in senders if count == 1]
        self._hashes = [row[2] for row in sample]

    def draw(self) -> Callable[[str, str], str]:
        """Gives a function that fills in a question, given the dialect's pattern for a literal of hex digits."""
        choose = self._chance.choice
        texts = self._fixed | {"fund": "'{}'".format(choose(self._funds).replace("'", "''"))}
        hexes = {
            "wallet": choose(self._wallets),
            "tx_hash": choose(self._hashes),
            "rare_token": choose(self._rare),
            "common_token": self._tokens[:COMMON_RANK][-1],
            "busiest_token": self._tokens[0],
            "zero": "0x" + "00" * 20,
            "transfer_topic": TRANSFER,
        }
        return lambda sql, literal: sql.format(**texts, **{name: literal.format(it[2:]) for name, it in hexes.items()})
