# `NOT (x IN (select ...))` lost rows beside a NULL

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `where not ('0x...' in (select token from transfers where block = f.to_block))` kept 18 of 847 wallets. It lost
those whose `to_block` is NULL. `NOT IN` was right.

**Cause.** `plan/membership.rs` protected a correlated `NOT IN`, and left a plain `IN` alone. The simplifier then made `NOT IN` of
the `NOT` around it. DataFusion's join for that takes a NULL in the correlated column for a NULL operand.

**Fix.** A correlated `IN` whose two sides cannot be NULL becomes `... IS TRUE`, unless a filter requires it outright. No later
rule can then make `NOT IN` of it.

**Cost.** None that was measured.

**Tests.** `a_negated_in_keeps_the_rows_whose_subquery_is_empty`, which fails with 0.3.0's planner.
