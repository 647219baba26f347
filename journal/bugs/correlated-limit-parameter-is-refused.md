# A correlated value by `LIMIT $1` was refused

**Found by** an independent test of SQL against 0.3.0, run by a model.

**How it showed.** With an undeclared `$1` of `'1'`, as node-postgres sends it, a subquery that gives one value by `LIMIT $1` was refused. 0.3.0 answers it.

**Cause.** Since each parameter has one type, the count arrives as a cast of quoted text, and the rewrite of such subqueries knows only the literal 1. The earlier
fix for `LIMIT (1)` removed brackets and no more.

**Fix.** A count that is a small whole number is written as one, whatever quotes, brackets and casts it has.

**Cost.** None.

**Test.** `a_correlated_value_is_limited_to_one_row_in_any_spelling`.
