# Which optimiser rules are worth their risk

## The problem

Four of the seven faults in SQL of 0.4.0 came from optimiser rules. [The list of rules](trusting-less.md) was chosen by reading, and
no rule had been measured alone.

## Method

Each rule was left out in turn, on a chain of 700,000 events and three nodes. First the plans of the benchmark's 33 questions were
compared. Where one changed, so was the CPU time of all nodes, three times. A rule that changed no plan was then given the
ordinary query that it exists for.

It was a development build on four busy cores, in which DataFusion is not optimised. Runs of one plan differ by up to half, so only a
factor of about two counts. No release build was timed.

| Rule | Plans changed | Query | CPU-ms with it | Without | Verdict |
|---|---|---|---|---|---|
| `ProjectionPushdown`, less its part for nested loops | 10 | `funds_recount` | 1,251 to 1,355 | 1,231 to 1,817 | **Off** |
| | | `between_funds` | 239 to 261 | 199 to 335 | |
| | | `fund_counterparties` | 198 to 226 | 143 to 240 | |
| `EliminateFilter` | 0 | A sorted subquery under `where 1 = 0` | 17 to 18 | 18 to 28 | **Off** |
| `OptimizeUnions` | 1 | `events_anti_join` | 1,410 to 1,683 | 1,388 to 1,510 | Kept |
| | | A `UNION` of 150 rows | 522 to 1,031 | 1,973 to 2,929 | |
| `EliminateCrossJoin` | 0 | `from funds, tokens, transfers where ...` | 568 to 668 | 4,170 to 4,286 | Kept |
| `EliminateOuterJoin` | 0 | `transfers left join funds ... where fund = ...` | 240 to 303 | 487 to 902 | Kept |
| `PushDownLimit` | 2 | `select * from transfers limit 100` | 23 to 32 | 66 to 73 | Kept |
| | | `sum_by_token` | 280 to 325 | 410 to 554 | |
| `LimitPushdown` | 0 | The first ten transfers that pass a filter | 72 to 89 | 499 to 699 | Kept |
| `SingleDistinctToGroupBy` | 3 | `count(distinct block)` by token | 229 to 289 | 522 to 650 | Kept |
| | | `busiest_token_by_day` | 186 to 229 | 150 to 176 | |
| `CombinePartialFinalAggregate` | 11 | `rare_token_holders` | 40 to 51 | 78 to 107 | Kept |
| | | `repeated_events` | 606 to 636 | 777 to 1,102 | |
| `EliminateLimit` | 0 | A grouping under `limit 0` | 16 to 20 | A panic | Required |
| `EliminateDuplicatedExpr` | 0 | `group by 1, 2` of one column twice | 223 to 279 | An error | Required |

Filter pushdown, the pruning of columns, reading in order and counting from the ledger were not measured. Without them a scan reads
every block or every column, which the tests of scans count.

Dynamic filters stay off. Our scans do not take them, and `narrowing` gives them the same blocks and addresses beforehand.

## Wrong guesses

- **That a rule which changes none of the 33 plans can go.** Five of those six are needed, three of them by a factor of two to eight.
  The questions are written by someone who knows the tables. None has a comma join, a bare `LIMIT` or a needless outer join.
- **That `ProjectionPushdown` saves a join much copying.** Columns are pruned before it runs, so it saves only the keys.

## A check that needs no PostgreSQL

`variants.rs` runs each random query on four clusters: the usual one, one with no optional rule, one with batches of three rows, and
a scattered one with batches of seven. All must give the same rows. A scan chooses its own batches, so a lower `batch_rows` also cuts
what each step gives.

With DataFusion's own recursion put back, 14 of 66 answers to 24 random recursive queries differed, in each of the three variants.
It cannot see a fault that all variants share, such as the lateral join that became a left join. Only PostgreSQL shows those.
