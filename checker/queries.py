"""SQL that the clients ask, each beside the rows that it should give."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, islice
from typing import NamedTuple

from checker.accounts import Fund, Hold
from checker.chain import APPROVAL, DEPOSIT, Chain, Event, Transfer, address_in, between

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
    tx: str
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
WIDE: set[str] = set()
"""Those that read most of history, and whose rows depend only on their span."""
OPEN: set[str] = set()
"""Those that leave a table of the chain with no upper limit, so that their answers are never final."""


def query(sql: str, wide: bool = False, is_open: bool = False) -> Callable[[Callable[[Scope], Rows]], None]:
    def register(rows: Callable[[Scope], Rows]) -> None:
        QUERIES[rows.__name__] = (f"{sql} limit {ROW_LIMIT}", lambda scope: islice(rows(scope), ROW_LIMIT))
        if wide:
            WIDE.add(rows.__name__)
        if is_open:
            OPEN.add(rows.__name__)

    return register


@query(
    f"select {POSITION}, tx_hash, contract, topic0, topic1, topic2, topic3, data "
    f"from events where {SPAN} order by 1, 2, 3"
)
def raw_events(scope: Scope) -> Rows:
    return ((*event[:5], *[*event.topics, None, None, None, None][:4], event.data) for event in scope.events)


@query(
    f"select {POSITION}, tx_hash, token, sender, recipient, amount from transfers "
    "where sender = '{wallet}' or recipient = '{wallet}' order by 1 desc, 2 desc, 3 desc",
    is_open=True,
)
def newest_of_wallet(scope: Scope) -> Rows:
    return reversed(scope.of_wallet)


@query(
    "select token, sum(case when recipient = '{wallet}' then amount else 0 end) "
    "- sum(case when sender = '{wallet}' then amount else 0 end) "
    "from transfers where '{wallet}' in (sender, recipient) group by token order by token",
    is_open=True,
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
    "(select max(block) from events), count(*), sum(amount) from transfers",
    is_open=True,
)
def whole_history(scope: Scope) -> Rows:
    events, transfers = between(scope.chain.events, 0, scope.bound), between(scope.chain.transfers, 0, scope.bound)
    newest, total = events[-1].block if events else None, sum(t.amount for t in transfers) if transfers else None
    return [(len(events), len(events), newest, len(transfers), total)]


@query(
    f"select block, hash, committed_events, count(tx_hash) "
    f"from blocks left join events using (block) where {SPAN} group by 1, 2, 3 order by 1",
    is_open=True,
)
def counts_by_block(scope: Scope) -> Rows:
    counts = Counter(event.block for event in scope.events)
    return [(b, scope.chain.hashes[b], counts[b], counts[b]) for b in range(scope.first, scope.last + 1)]


@query(f"select {POSITION}, owner, spender, amount from approvals where {SPAN} order by 1, 2, 3")
def approvals(scope: Scope) -> Rows:
    return _decoded(scope.events, APPROVAL, 2)


@query(f"select {POSITION}, account, amount from deposit order by 1, 2, 3", is_open=True)
def deposits(scope: Scope) -> Rows:
    return _decoded(between(scope.chain.events, 0, scope.bound), DEPOSIT, 1)


@query(f"select {POSITION}, contract, data from events where tx_hash = '{{tx}}' order by 1, 2, 3", is_open=True)
def transaction(scope: Scope) -> Rows:
    return [(*e[:3], e.contract, e.data) for e in between(scope.chain.events_of[scope.tx], 0, scope.bound)]


@query(
    "select token, token_id, opening, inflow, outflow, closing, internal "
    "from statement('{wallet}', {first}, {last}) order by 1, 2 nulls first"
)
def statement_of_wallet(scope: Scope) -> Rows:
    lines = Fund(scope.chain, [Hold(scope.wallet, 0, None)]).statement(scope.first, scope.last)
    return [
        [line[name] for name in ("token", "token_id", "opening", "in", "out", "closing", "internal")] for line in lines
    ]


@query(f"select * from (select {POSITION} from transfers where {SPAN} order by token desc limit 50) t order by 1, 2, 3")
def ties_by_position(scope: Scope) -> Rows:
    return sorted(t[:3] for t in sorted(scope.transfers, key=lambda t: (t.token, t[:3]))[-50:])


@query(f"select distinct on (token) token, {POSITION} from transfers where {SPAN} order by token", wide=True)
def first_of_each_token(scope: Scope) -> Rows:
    return sorted({t.token: (t.token, *t[:3]) for t in reversed(scope.transfers)}.values())


@query(
    f"select * from (select sender, count(*) n, sum(amount) total from transfers where {SPAN} "
    "group by 1 order by n limit 150) t order by 1",
    wide=True,
)
def ties_among_groups(scope: Scope) -> Rows:
    counts, sums = Counter(t.sender for t in scope.transfers), Counter[str]()
    for t in scope.transfers:
        sums[t.sender] += t.amount
    return sorted(
        (sender, counts[sender], sums[sender]) for sender in sorted(counts, key=lambda s: (counts[s], s))[:150]
    )


@query(
    f"select count(*), sum(a.n * b.n) from (select sender, count(*) n from transfers where {SPAN} group by 1) a "
    f"join (select recipient, count(*) n from transfers where {SPAN} group by 1) b on sender = recipient",
    wide=True,
)
def join_of_groups(scope: Scope) -> Rows:
    sent, received = Counter(t.sender for t in scope.transfers), Counter(t.recipient for t in scope.transfers)
    products = [sent[wallet] * received[wallet] for wallet in sent.keys() & received.keys()]
    return [(len(products), sum(products) if products else None)]


@query(
    "select token, count(*), sum(amount) from transfers t join events e on t.tx_hash = e.tx_hash "
    "where t.block <= {last} and e.block <= {last} group by 1 order by 1",
    wide=True,
)
def join_by_transaction(scope: Scope) -> Rows:
    counts, sums = Counter[str](), Counter[str]()
    for t in scope.transfers:
        partners = len(scope.chain.events_of[t.tx_hash])
        counts[t.token] += partners
        sums[t.token] += partners * t.amount
    return [(token, counts[token], sums[token]) for token in sorted(counts)]


@query(
    "select count(*), count(distinct tx_hash) from events e where e.block <= {last} and not exists "
    "(select 1 from transfers t where t.block <= {last} "
    "and t.block = e.block and t.tx_index = e.tx_index and t.event_index = e.event_index)",
    wide=True,
)
def anti_join(scope: Scope) -> Rows:
    positions = {t[:3] for t in scope.transfers}
    hashes = [event.tx_hash for event in scope.events if event[:3] not in positions]
    return [(len(hashes), len(set(hashes)))]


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
    "select token, sum(amount) from (select token, amount from holdings('{fund}') where token_id is null "
    "union all select token, -amount from transfers where recipient in (select wallet from owned) "
    "union all select token, amount from transfers where sender in (select wallet from owned)) legs "
    "group by token having sum(amount) <> 0"
)
"""Asked provisionally. It has no rows if the index and the events agree, which they must on an orphaned branch too."""

UNDECODED = f"select {POSITION} from undecoded"

TOKENS = "select token from tokens"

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
