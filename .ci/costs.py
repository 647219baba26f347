"""What each job costs. A wrong or missing figure makes a run slower or busier, and leaves out no test.

Each run prints the times to correct these by. journal/test-loop.md has the measurements.
"""

from typing import NamedTuple


class Cost(NamedTuple):
    seconds: float
    cores: float
    tests_at_once: int = 2
    """For a test program. With 0, each of its tests is a job of its own, and has this cost."""


COSTS = {
    "": Cost(10, 1.5),
    "checker/": Cost(210, 2),
    "checker/test_stopping": Cost(1, 0.25),
    "consensus/cluster": Cost(190, 1.5, 12),
    "consensus/model": Cost(15, 4),
    "consensus/slow_disks": Cost(180, 0.25, 8),
    "console/": Cost(30, 1.25),
    "console/answers": Cost(60, 1.25),
    "console/browser": Cost(60, 1.25),
    "holdings/model": Cost(350, 2, 3),
    "ignored/evidence/": Cost(70, 2),
    "ignored/ledgerproof/": Cost(15, 1, 0),
    "ignored/ledgerproof/anvil/chain_key::": Cost(55, 0.5, 0),
    "ignored/ledgerproof/end_to_end/": Cost(65, 0.75, 0),
    "ignored/ledgerproof/end_to_end/archives::restoring::in_a_bucket_that_is_slow": Cost(170, 1, 0),
    "ignored/ledgerproof/postgres/parameters::": Cost(45, 1.5, 0),
    "ignored/query/sql": Cost(240, 4.5, 4),
    "ingest/simulation": Cost(200, 6, 3),
    "ingest/source": Cost(70, 1.5, 4),
    "ledgerproof/": Cost(15, 1, 0),
    "ledgerproof/end_to_end/": Cost(20, 1, 0),
    "ledgerproof/end_to_end/archives::": Cost(50, 0.5, 0),
    "ledgerproof/end_to_end/backups::": Cost(40, 1, 0),
    "ledgerproof/end_to_end/forks::": Cost(40, 1, 0),
    "ledgerproof/end_to_end/stored::": Cost(450, 1, 1),  # They take turns at fixed addresses.
    "ledgerproof/end_to_end/tutorial::": Cost(45, 2, 0),
    "ledgerproof/postgres/transactions::a_transaction_never_certifies": Cost(60, 1, 0),
    "lint/": Cost(5, 1),
    "lint/clippy": Cost(200, 3),
    "query-log/log": Cost(40, 1, 4),
    "query/sql": Cost(240, 4, 4),
    "scenario/": Cost(110, 2),
    "scenario/crowd": Cost(110, 5),
    "scenario/sick/": Cost(150, 1.25),
    "slow/consensus/cluster": Cost(290, 1.5, 16),
    "slow/consensus/cluster/record::a_start_reads_nothing_from_before": Cost(320, 0.125, 1),
    "slow/ledgerproof/end_to_end": Cost(200, 4, 6),
    "slow/query-log/log": Cost(210, 0.25, 6),
    "slow/scenario/": Cost(110, 1.75),
    "slow/scenario/archive": Cost(210, 1.25),
    "slow/scenario/crowd": Cost(110, 5),
    "slow/scenario/every-field": Cost(300, 1.75),
    "slow/scenario/members": Cost(290, 1.5),
    "slow/scenario/older-disks": Cost(230, 1.25),
    "slow/scenario/restore": Cost(330, 1),
    "slow/scenario/zones": Cost(410, 1.5),
    "slow/store/store": Cost(140, 0.25, 6),
    "store/store": Cost(150, 0.25, 4),
}
"""By the start of a job's name. The longest that fits counts."""


def entry_for(name: str) -> str:
    return max(filter(name.startswith, COSTS), key=len)


def cost_of(name: str) -> Cost:
    return COSTS[entry_for(name)]
