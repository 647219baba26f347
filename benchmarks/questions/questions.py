"""The questions. Each has one right answer, so any order or limit leaves no ties."""

from dataclasses import dataclass
from enum import Enum


class Kind(Enum):
    """What a question is about, with the seconds in which it must be answered at 11 billion events."""

    LOOK_UP = "look-up", 0.15
    ONE = "one", 1.0
    ALL = "all", 30.0
    MONTHS = "months", 30.0
    SUMS = "sums", 30.0

    def __init__(self, label: str, must_seconds: float) -> None:
        self.label, self.must_seconds = label, must_seconds


@dataclass(frozen=True)
class Question:
    name: str
    kind: Kind
    sql: str
    plain_sql: str = ""
    """The same from the transfers alone, for DuckDB, if `sql` reads the holdings index."""


QUARTER = "block_time >= {quarter_start} and block_time < {quarter_end}"
OWNED = "f.from_block <= t.block and (f.to_block is null or t.block < f.to_block)"
OWNED_NOW = "f.from_block <= {block} and (f.to_block is null or {block} < f.to_block)"
POSITION = "block, tx_index, event_index"
DECODED = ["transfers", "approvals", "nft_transfers", "nft_approvals", "operator_approvals", "undecoded"]
DECODED += ["swap", "sync", "trade", "transfer_batch", "name_registered", "memo"]


def top_holders(token: str) -> str:
    return f"""select holder, sum(change) as balance from (
        select recipient as holder, amount as change from transfers where token = {token} union all
        select sender, -amount from transfers where token = {token}) legs
        group by holder order by balance desc, holder limit 20"""


def fund_legs(funds: str) -> str:
    return f"""select fund, token, amount as change from transfers t join funds f on wallet = recipient where {funds}
        union all select fund, token, -amount from transfers t join funds f on wallet = sender where {funds}"""


def month_ends(funds: str) -> str:
    return f"""with ends as (select as_of, max(block) as last from unnest([{{month_ends}}]) days(as_of), blocks
            where time < left(as_of, 10)::date + 1 group by as_of),
        legs as (select block, token, recipient as wallet, amount from transfers
            union all select block, token, sender, -amount from transfers),
        held as (select as_of, fund, token, sum(amount) as amount from legs join funds using (wallet), ends
            where {funds} and block <= last and from_block <= last and (to_block is null or last < to_block)
            group by all)
        select as_of, fund, count(*), sum(amount) from held where amount::text <> '0' group by all"""


QUESTIONS = [
    Question(
        "last_transfers",
        Kind.LOOK_UP,
        f"""select {POSITION}, token, sender, recipient, amount from transfers
        where sender = {{wallet}} or recipient = {{wallet}}
        order by block desc, tx_index desc, event_index desc limit 100""",
    ),
    Question(
        "transaction",
        Kind.LOOK_UP,
        f"select {POSITION}, contract, topic0, topic1, topic2, topic3, data from events where tx_hash = {{tx_hash}}",
    ),
    Question(
        "wallet_history",
        Kind.ONE,
        f"""select block_time, tx_hash, symbol, sender, recipient, amount
        from transfers left join tokens using (token) where {{wallet}} in (sender, recipient) order by {POSITION}""",
    ),
    Question(
        "wallet_balances",
        Kind.ONE,
        """select token, sum(change) from (
        select token, amount as change from transfers where recipient = {wallet} union all
        select token, -amount from transfers where sender = {wallet}) legs group by token""",
    ),
    Question(
        "wallet_allowances",
        Kind.ONE,
        """select distinct on (token, spender) token, spender, amount from approvals where owner = {wallet}
        order by token, spender, block desc, tx_index desc, event_index desc""",
    ),
    Question(
        "wallet_transactions",
        Kind.ONE,
        """select contract, count(*) from events
        where tx_hash in (select tx_hash from transfers where sender = {wallet}) group by contract""",
    ),
    Question(
        "fund_recount",
        Kind.ONE,
        f"select token, sum(change) from ({fund_legs(f'fund = {{fund}} and {OWNED_NOW}')}) legs group by token",
    ),
    Question(
        "fund_counterparties",
        Kind.ONE,
        f"""select recipient, count(*) as n from transfers t join funds f on wallet = sender
        where fund = {{fund}} and {OWNED} and {QUARTER} group by recipient order by n desc, recipient limit 20""",
    ),
    Question(
        "fund_by_month",
        Kind.ONE,
        """select date_trunc('month', block_time), count(*), count(distinct token) from transfers
        where recipient in (select wallet from funds where fund = {fund}) group by 1""",
    ),
    Question(
        "fund_cut_off",
        Kind.ONE,
        f"""select {POSITION}, block_time, token, amount from transfers t join funds f on wallet in (sender, recipient)
        where fund = {{fund}} and block_time >= {{last_week}} and block_time < {{quarter_end}}""",
    ),
    Question(
        "fund_month_ends",
        Kind.ONE,
        "select as_of, fund, count(*), sum(amount) from fund_balances({fund}, {month_ends}) "
        "where token_id is null group by 1, 2",
        month_ends("fund = {fund}"),
    ),
    Question("rare_token_holders", Kind.ONE, top_holders("{rare_token}")),
    Question(
        "rare_token_by_month",
        Kind.ONE,
        """select date_trunc('month', block_time), count(*), sum(amount), count(distinct sender) from transfers
        where token = {rare_token} group by 1""",
    ),
    Question("total", Kind.SUMS, "select count(*), sum(amount) from transfers"),
    Question(
        "sum_by_token",
        Kind.SUMS,
        "select token, count(*) as n, sum(amount) from transfers group by token order by n desc, token limit 10",
    ),
    Question(
        "sum_by_day", Kind.SUMS, "select date_trunc('day', block_time), count(*), sum(amount) from transfers group by 1"
    ),
    Question(
        "sum_by_recipient",
        Kind.SUMS,
        f"""select recipient, count(*) as n, sum(amount) from transfers where {QUARTER}
        group by recipient order by n desc, recipient limit 20""",
    ),
    Question("common_token_holders", Kind.SUMS, top_holders("{common_token}")),
    Question("busiest_token_holders", Kind.SUMS, top_holders("{busiest_token}")),
    Question(
        "busiest_token_by_day",
        Kind.ALL,
        f"""select block_time::date, count(*), sum(amount), count(distinct sender) from transfers
        where token = {{busiest_token}} and {QUARTER} group by 1""",
    ),
    Question(
        "busiest_token_largest",
        Kind.ALL,
        f"""select {POSITION}, tx_hash, sender, recipient, amount from transfers where token = {{busiest_token}}
        order by amount desc, {POSITION} limit 20""",
    ),
    Question(
        "busiest_token_supply",
        Kind.ALL,
        """select sum(amount) filter (where sender = {zero}), sum(amount) filter (where recipient = {zero})
        from transfers where token = {busiest_token}""",
    ),
    Question(
        "busiest_pools",
        Kind.ALL,
        f"""select contract, count(*) as n, sum(amount0_in), sum(amount1_in) from swap where {QUARTER}
        group by contract order by n desc, contract limit 20""",
    ),
    Question("undecoded_reasons", Kind.ALL, "select reason, count(*) from undecoded group by reason"),
    Question(
        "funds_inflows",
        Kind.ALL,
        f"""select fund, count(*), sum(amount) from transfers t join funds f on wallet = recipient
        where {OWNED} and {QUARTER} group by fund""",
    ),
    Question(
        "funds_recount",
        Kind.ALL,
        f"""select fund, count(*), sum(balance) from (
        select fund, token, sum(change) as balance from ({fund_legs(OWNED_NOW)}) legs group by fund, token) balances
        group by fund""",
    ),
    Question(
        "between_funds",
        Kind.ALL,
        f"""select a.fund, b.fund, count(*) as n from transfers join funds a on a.wallet = sender
        join funds b on b.wallet = recipient where a.fund <> b.fund and {QUARTER}
        group by 1, 2 order by n desc, 1, 2 limit 50""",
    ),
    Question(
        "recount_blocks",
        Kind.ALL,
        f"""select count(*), count(*) filter (where coalesce(n, 0) <> committed_events) from blocks
        left join (select block, count(*) as n from events where {QUARTER} group by block) e using (block)
        where time >= {{quarter_start}} and time < {{quarter_end}}""",
    ),
    Question(
        "recount_transactions",
        Kind.ALL,
        f"""select count(*), count(*) filter (where coalesce(n, 0) <> committed_events) from tx_counts left join
        (select block, tx_index, count(*) as n from events where {QUARTER} group by 1, 2) e using (block, tx_index)
        where {QUARTER}""",
    ),
    Question(
        "repeated_events",
        Kind.ALL,
        f"select count(*) from (select 1 from events where {QUARTER} group by {POSITION} having count(*) > 1) twice",
    ),
    Question(
        "transfers_anti_join",
        Kind.ALL,
        f"""select count(*) from events e where topic0 = {{transfer_topic}} and {QUARTER} and not exists (
        select 1 from transfers t
        where t.block = e.block and t.tx_index = e.tx_index and t.event_index = e.event_index and {QUARTER})""",
    ),
    Question(
        "events_anti_join",
        Kind.ALL,
        f"""select count(*), count(*) filter (where found is null) from events left join (
        {" union all ".join(f"select {POSITION}, 1 as found from {table} where {QUARTER}" for table in DECODED)}
        ) outcomes using ({POSITION}) where {QUARTER}""",
    ),
    Question(
        "funds_month_ends",
        Kind.MONTHS,
        "select as_of, fund, count(*), sum(amount) from fund_balances(null, {month_ends}) "
        "where token_id is null group by 1, 2",
        month_ends("true"),
    ),
]
