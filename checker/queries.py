"""SQL that the clients ask, each beside the rows that it should give."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, islice
from typing import NamedTuple

from checker.chain import Chain, Event, Transfer, address_in, between

DEPOSIT = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c"
"""Deposit(address,uint256), which Corvid has no ABI for."""
APPROVAL = "0x8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925"
SPAN = "block between {first} and {last}"
POSITION = "block, tx_index, event_index"
ROW_LIMIT = 200
"""Keeps the record small whatever the chain's density."""

Rows = Iterable[Sequence[object]]


class Scope(NamedTuple):
    """A query's constants, and the block that its answer names."""

    chain: Chain
    first: int
    last: int
    wallet: str
    bound: int

    @property
    def events(self) -> list[Event]:
        return between(self.chain.events, self.first, self.last)

    @property
    def transfers(self) -> list[Transfer]:
        return between(self.chain.transfers, self.first, self.last)

    @property
    def of_wallet(self) -> list[Transfer]:
        return between(self.chain.transfers_of[self.wallet], 0, self.bound)


QUERIES: dict[str, tuple[str, Callable[[Scope], Rows]]] = {}


def query(sql: str) -> Callable[[Callable[[Scope], Rows]], None]:
    def register(rows: Callable[[Scope], Rows]) -> None:
        QUERIES[rows.__name__] = (f"{sql} limit {ROW_LIMIT}", lambda scope: islice(rows(scope), ROW_LIMIT))

    return register


@query(
    f"select {POSITION}, tx_hash, contract, topic0, topic1, topic2, topic3, data "
    f"from events where {SPAN} order by 1, 2, 3"
)
def raw_events(scope: Scope) -> Rows:
    return ((*event[:5], *[*event.topics, None, None, None, None][:4], event.data) for event in scope.events)


@query(
    f"select {POSITION}, tx_hash, token, sender, recipient, amount from transfers "
    "where sender = '{wallet}' or recipient = '{wallet}' order by 1 desc, 2 desc, 3 desc"
)
def newest_of_wallet(scope: Scope) -> Rows:
    return reversed(scope.of_wallet)


@query(
    "select token, sum(case when recipient = '{wallet}' then amount else 0 end) "
    "- sum(case when sender = '{wallet}' then amount else 0 end) "
    "from transfers where '{wallet}' in (sender, recipient) group by token order by token"
)
def balances_of_wallet(scope: Scope) -> Rows:
    sums: Counter[str] = Counter()
    for t in scope.of_wallet:
        sums[t.token] += t.amount * ((t.recipient == scope.wallet) - (t.sender == scope.wallet))
    return sorted(sums.items())


@query(
    f"select token, count(*), sum(amount), min(amount), max(amount), count(distinct sender) "
    f"from transfers where {SPAN} group by 1 order by 1"
)
def totals_by_token(scope: Scope) -> Rows:
    groups = defaultdict(list)
    for transfer in scope.transfers:
        groups[transfer.token].append(transfer)
    for token, group in sorted(groups.items()):
        amounts = [transfer.amount for transfer in group]
        yield token, len(group), sum(amounts), min(amounts), max(amounts), len({t.sender for t in group})


@query(
    f"select amount, amount * amount - 1, -amount % 1000003 "
    f"from transfers where {SPAN} and amount >= 9007199254740993 order by 1 desc"
)
def largest_amounts(scope: Scope) -> Rows:
    amounts = sorted((transfer.amount for transfer in scope.transfers if transfer.amount > 2**53), reverse=True)
    return [(amount, amount * amount - 1, -(amount % 1000003)) for amount in amounts]


@query(f"select sum(amount) over (order by {POSITION}) from transfers where {SPAN} order by {POSITION}")
def running_total(scope: Scope) -> Rows:
    return [(total,) for total in accumulate(transfer.amount for transfer in scope.transfers)]


@query(
    "select (select count(*) from events), (select sum(committed_events) from tx_counts), "
    "(select max(block) from events), count(*), sum(amount) from transfers"
)
def whole_history(scope: Scope) -> Rows:
    events, transfers = between(scope.chain.events, 0, scope.bound), between(scope.chain.transfers, 0, scope.bound)
    newest, total = events[-1].block if events else None, sum(t.amount for t in transfers) if transfers else None
    return [(len(events), len(events), newest, len(transfers), total)]


@query(
    f"select block, hash, committed_events, count(tx_hash) "
    f"from blocks left join events using (block) where {SPAN} group by 1, 2, 3 order by 1"
)
def counts_by_block(scope: Scope) -> Rows:
    counts = Counter(event.block for event in scope.events)
    return [(b, scope.chain.hashes[b], counts[b], counts[b]) for b in range(scope.first, scope.last + 1)]


@query(f"select {POSITION}, owner, spender, amount from approvals where {SPAN} order by 1, 2, 3")
def approvals(scope: Scope) -> Rows:
    return _decoded(scope.events, APPROVAL, 2)


@query(f"select {POSITION}, account, amount from deposit order by 1, 2, 3")
def deposits(scope: Scope) -> Rows:
    return _decoded(between(scope.chain.events, 0, scope.bound), DEPOSIT, 1)


def _decoded(events: list[Event], signature: str, addresses: int) -> Rows:
    for event in events:
        if event.topics[:1] == [signature] and len(event.topics) == addresses + 1 and len(event.data) == 66:
            parties = [address_in(topic) for topic in event.topics[1:]]
            if all(parties):
                yield *event[:3], *parties, int(event.data, 16)


BRANCH = (
    "select b.block, hash, parent_hash, committed_events, count(tx_hash) from blocks b "
    "left join (select * from events where block >= {first}) e on b.block = e.block "
    "where b.block >= {first} group by 1, 2, 3, 4 order by 1"
)
"""Asked provisionally. An orphaned branch is gone by the time of the check, so this is judged against itself."""

INDEX_AGAINST_EVENTS = (
    "with owned as (select wallet from funds where fund = '{fund}' and from_block <= {at} "
    "and (to_block is null or to_block > {at})) "
    "select token, sum(amount) from (select token, amount from holdings('{fund}') "
    "union all select token, -amount from transfers where recipient in (select wallet from owned) "
    "union all select token, amount from transfers where sender in (select wallet from owned)) legs "
    "group by token having sum(amount) <> 0"
)
"""Asked provisionally. It has no rows if the index and the events agree, which they must on an orphaned branch too."""

UNDECODED = f"select {POSITION} from undecoded"

FAR_BLOCK = 900_000_000
PAST_WATERMARK = [
    f"select count(*) from transfers where block <= {FAR_BLOCK}",
    f"select count(*) from events where block - 100 <= {FAR_BLOCK}",
    f"select hash from blocks where block::text = '{FAR_BLOCK}'",
    f"with t as (select block as b from events) select count(*) from t where b in (5, {FAR_BLOCK})",
    f"select hash from blocks join (values (5), ({FAR_BLOCK})) v (b) on block = b",
    f"select hash from blocks where block = any (array[5, {FAR_BLOCK}])",
    "select count(*) from transfers where block_time::date = '2200-01-01'",
    "select count(*) from blocks where time::text like '2200-12%'",
    "select count(*) from blocks where to_char(time, 'Mon YYYY') = 'Dec 2200'",
]
