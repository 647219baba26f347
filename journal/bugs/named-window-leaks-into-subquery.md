# A subquery's named window was looked up in the outer query

**Found by** the random queries of `nesting.txt`, compared with PostgreSQL.

**How it showed.** A subquery among the results that has `window w as (...)` was refused: "The window w is not defined". If the
outer query had a `w` too, the subquery used that one.

**Cause.** DataFusion fills in named windows by a walk over the results, which does not stop at a subquery, and does not reach
`ORDER BY`.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) writes each named window out, from its own `SELECT`.

**Cost.** Each use counts towards the limit on a statement's terms.

**Tests.** `a_named_window_belongs_to_its_own_select`.
