# Some lists of VALUES, and some correlated totals, were refused

**Found by** an independent test, run by a model.

**How it showed.** `values (1), (extract(epoch from ...))` and `values (date '2025-01-01'), ('2025-01-02')` failed in DataFusion's words, as they
did in 0.4.0. And `(select sum(x) from ... where ... having sum(x) > (select ...))`, which 0.4.0 answered, was refused.

**Cause.** A column's type was guessed from the spelling of its cells, and a second pass took back DataFusion's casts of times. The new
rewrite of a total beside a subquery refused any result that used a total twice, and a `HAVING` is such a use.

**Fix.** `plan/values.rs` plans the cells and gives them the type that the results of a `CASE` would get. The guess and the second pass
are gone. A total may be used four times, and past that the subquery is left to DataFusion, as it was in 0.4.0.

**Left.** A guard around a correlated subquery does not cover a division inside it, since the subquery becomes a join of all rows.
The query fails, and `nullif` is the way out. 0.4.0 answered it where the guard was a `CASE` in `WHERE`. It was [fixed later](guard-does-not-reach-into-a-subquery.md).

**Tests.** `a_column_of_values_has_the_type_in_which_its_cells_meet`, `a_correlated_total_may_stand_beside_a_subquery_and_have_a_condition`.
