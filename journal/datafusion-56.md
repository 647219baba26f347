# Moving to DataFusion 56.1, and reading what it has mended since

## The problem

A test of 0.4.0 found seven faults in SQL, five of them certified wrong answers. It found six by reading DataFusion's history: its main
branch had mended them. 26,000 public test queries and our own grammars had found none.

## What 56.1 mends

| Fault | In 56.1 |
|---|---|
| [A page sorted again](bugs/page-sorted-again-loses-rows.md), [a sort above a limit](bugs/sort-above-limit-takes-other-rows.md), [NULL peers](bugs/range-frame-cuts-null-peers.md), [`CASE` of addresses](bugs/case-of-addresses-panics.md) | Mended |
| [A recursive `UNION`](bugs/recursive-union-loses-rows.md), [a guard in a join](bugs/guard-in-join-condition-is-skipped.md) | Mended only on its main branch, so mended here |
| [A lateral join beside a total](bugs/lateral-with-a-total-adds-rows.md) | Not mended there, so mended here |

## What it broke

Code that compiled was not enough.

| Change | Effect here | Done |
|---|---|---|
| The planner checks that its plan can run, even with no rules | Every wide query starts from the plan before any rule | `scatter/unoptimized.rs` takes the plan from inside a rule |
| A recursive step must have types that DataFusion can widen | Its list lacks one kind of text for another, and an integer for a `numeric` | The planner is told that the step has the first rows' types. Our own check and casts come later |
| A copy of a top-N shares its threshold with the original | The parts of a wide query, and the two tries of a join, run such copies at once. No wrong answer was seen | `fences::afresh` gives each its own |
| `WITH ... AS MATERIALIZED` is a new kind of step | The checks of limits and ties do not know it, and it has had three fixes of wrong rows since | The hint is dropped, as before |
| A nested loop spills its kept side as it reads it, and no longer reads it twice | The fence that refused the second reading never acted. Two sides that do not fit were compared for ever, where they had got `limit` | The join runs with no disk, and its sides with the real one |
| The folder to spill to is made with its first file | A node's part got no mark and no lock, so no later start removed what a crash had left | One file is made and dropped at the start |
| The parser counts a type as a level | A cast inside 22 pairs of conditions was too deep | One more level |

Our tests showed the second and the last three, and the others were found by reading its changes and its source. The nested loop
was first judged harmless from the description of its new option. Its test was only slow, and passed for a victim of a busy machine.

## Its new rules and defaults

`plan/rules.rs` names each rule that runs, so no new one does: not `EliminateAggregateDistinct`, nor `EliminateConstantJoin`.

| Default or behaviour | Verdict |
|---|---|
| A join's side is gathered up to 4 MiB, not 1 | Kept. It changes no row |
| A time with a zone meets one without in the session's zone | Ours is always UTC there, and `plan/zones.rs` has already written the casts |
| An offset may be pushed into a scan | Only if the table asks, and none does |
| Filter pushdown drops ranges that contradict each other, and passes windows on computed keys | Read, and left to the random queries. It compares only bare columns with literals, and our numbers sort as their bytes |

## Work-arounds that went

| Work-around | Mended by |
|---|---|
| Hiding `IN` lists and nullable conditions from the simplifier | 24258, 24952 |
| Keeping a `CASE` in an `IN` list from being taken for a constant | 26083 |
| Keeping joins on keys from two tables in their order | 27066 |
| Turning `1 = x` round, and `x > NULL` into NULL, before filter pushdown | 24763, 25207 |
| Keeping filters above a window that is partitioned by a cast | 25865 |

Their tests stay. The guards of `AND` and `OR` stay too: 56.1 evaluates them row by row where one fails, but filter pushdown still reorders the terms.

## Fixes since 56.1

56 was branched on 3 November 2026. Its main branch had 717 more commits by 2 January 2027. Their subjects were read, but for chores, tests, documents and
file formats, and then the descriptions of the 61 that might change a row here. The stored reports of wrong results were searched too, but that store ends in
September 2026 and does not keep their state, so newer open reports were not seen.

Each kind that this SQL can spell has a query in `crates/query/tests/sql/reported.sql`: 86 in all. They were run after the fixes above.
78 get PostgreSQL's rows, on one node and scattered, and 8 are refused.

| Kind | DataFusion's numbers | Outcome here |
|---|---|---|
| Orders trusted through joins, windows and expressions | 25053, 26967, 27423, 27439, 28557, 28794, 28848, 28902 | Right. `ForgetOrders` hides all such knowledge |
| Limits that move | 26719, 27000, 27532, 27750, 28430, 28698 | Right. 27000 panics if `EliminateLimit` is off |
| Join keys, and totals from statistics | 27215, 27529, 27771, 28730, 28780 | Right. Only a scan's count comes from statistics |
| Guards in a join | 26634 | **Showed.** Mended |
| Unique keys, and filters below a total | 27113, 27117, 27307, 27620 | Right. `ForgetKeys` and `PushFiltersToTotals` stay for these |
| `HAVING` or grouping sets in a correlated subquery | 25519, 26544, 26723, 26874, 26942 | Refused, or right |
| Correlated `NOT IN` | 25336, 25347 | Right, or refused if the correlation is no equality |
| Equal names or parts in a subquery, `USING` in a lateral join | 27019, 27244, 27783, 28510, 28834 | Right |
| `MATERIALIZED` | 27416, 28729, 28954 | Right, with the hint dropped |
| A recursive `UNION` | 27556 | **Showed.** Mended |
| Races between the rounds of a recursion | 28406, 28483 | Not seen. The rounds now share nothing |
| Names in set operations and `ORDER BY` | 27188, 27473, 27573, 27773, 27802, 27936 | Right. Our binder resolves them |
| Functions and literals | 26927, 27214, 27313, 27352, 27496, 27819, 28038, 28511, 28541 | Right, or refused. Most are our own |
| Parquet scans, structs, maps, decimals, volatile functions, sort-merge and streaming joins, and rules that are not listed | The rest | Not tried: no query here reaches them |

## The habit

The grammars had missed the seven since they had none of these forms, or too few rows to fill a batch. `forms.txt` now has the forms,
and [the queries also run with tiny batches](optimiser-rules.md#a-check-that-needs-no-postgresql). But a new form came from someone else's report
six times of seven, so [the testing page](../docs/internals/testing.md#datafusions-own-faults) makes that reading part of every release.
