# Keeping the plans of look-ups

## The problem

A transaction by hash spent 1.25 ms on its session and its plan. Each statement copied DataFusion's lists of functions twice, and
changed tasks between planning, running and writing its answer.

## Options

- **A cache by text** never hits, since each look-up names another hash.
- **Plans with placeholders** would need every stage to work without values. The watermark's check and the types of literals need them.
- **Replacing any constant in a finished plan** is wrong wherever the optimiser has used its value. `sender = A and sender = B` becomes `false`.
  Planning twice and comparing would not prove that a third value is safe.
- **A narrow class of statements**, for which the value cannot matter. This was built, and the others were not.

A look-up is one `SELECT` from at most one table of the chain, with comparisons, `count`, `sum`, `min` and `max`. It may name one address or hash, in equalities with
columns of that type. The cache keeps logical plans over an empty table, so it holds no view and nothing of a user's. On a hit, the table's columns and the filters that it takes are compared
with those that were planned for, the watermark is checked, and the scan is planned afresh.

A session now makes its planner's state only if it plans. `Engine::json` takes a question to the SQL threads once. Tokio keeps a chain of new tasks on one thread
for three steps, and then wakes another, so a kept plan runs in two tasks. Any other statement keeps its separate supervisor, since it may compute without yielding.

## Result

400 questions in turn over HTTP, to three nodes on a busy machine.

| Thread switches | SQL threads in 0.4.0 | Now | All others in 0.4.0 | Now |
|---|---|---|---|---|
| `select 1` | 6.5 | 1.4 to 2.0 | 51 | 74 to 75 |
| A transaction by hash | 14.5 | 9.6 to 10.7 | 65 | 98 to 100 |

The logical planner and optimiser are gone from a transaction's profile. **No gain was seen in a whole question's CPU**: `select 1` took 3.5 to 3.8 ms in 0.4.0,
and 4.7 to 5.6 ms in builds that also have the new query log. The other threads' extra switches were not traced, and the cache was not timed by itself.
