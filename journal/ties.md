# Ties: the same rows in every run

## The problem

An answer is certified as repeatable at its bound, but `LIMIT`, `DISTINCT ON`, `row_number` and `lag` took whichever rows arrived first where
`ORDER BY` was missing or left ties. That depends on threads, on which nodes hold the segments, and on how those were merged. A CTE with a
`LIMIT` is also run again wherever it is named, so one statement could see two different sets of rows under one name.

## Options

| Option | Verdict |
|---|---|
| Refuse an order that is not shown to be total | It would refuse `select * from transfers limit 10`, which every BI tool sends first |
| Run such plans on one thread | The side that a join builds follows estimates, which change as segments merge |
| Sort by all columns that are used, after optimising | Cheap, but two uses of one CTE keep different columns and so get different rows. No early stop |
| Sort by all columns, before optimising | A window over `transfers` would read every column |
| **Sort by a key that is carried up the plan, before optimising** | Chosen: the position of a scan, the keys of a grouping, both sides' keys for a join, else all columns |

A scan already gives its rows by position in either direction, so a bare `LIMIT` and `ORDER BY block DESC LIMIT` still need no sort. For that, the added
keys follow the direction of the first one that was written. The cost is three more keys in any other top-N, and in a window that counts rows.

## What needed more

- **A join no longer stopped early.** DataFusion's order through a join is not trusted here, so its first ten rows by position meant reading all of it.
  A wide query now tries the first 16 blocks, then 256 and so on, until enough rows are found or a try would read a tenth of the whole.
  A filter on the first sort key that leaves enough rows cannot change the answer, so the key need not be traced to its scan: the planner's estimate says whether it got there.
- **Lists and series keep their order.** Sorting them would be valid SQL, but `row_number() over ()` on an `unnest` is how users number items, and an endless
  series or recursion with a `LIMIT` would never end. They run on one thread, so they were repeatable already.
- **`UNION ALL` goes branch by branch.** The first version sorted by all columns, and a probe showed `a UNION ALL fallback LIMIT 1` taking the fallback.
- **More keys change a window's peers.** `rank` and `RANGE` frames therefore get none. `last_value` and `nth_value` over such a frame pick among peers, and are refused.

With every part repeatable, two things could go: the refusal of `row_number() over ()` above a sorted subquery, and the test of whether a join's
small side may be run twice. A side with a grouping or a `LIMIT` now narrows the scan beside it too.
