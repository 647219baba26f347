# `NATURAL JOIN` listed the shared columns in the right side's order

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `select * from a natural join b` swapped payer and payee in every row, for a reader that goes by position, when
the two sides had them in different orders.

**Cause.** `plan/stars.rs` followed DataFusion's list of the join's keys, which is in the right side's order.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) finds the shared columns itself, in the left side's order.

**Cost.** The columns of such an answer change places, to those that PostgreSQL gives them.

**Tests.** `a_star_lists_each_shared_column_once_and_first`, which fails with 0.3.0's planner.
