# A correlated subquery took two columns of one name for one

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `exists (select 1 from approvals a join transfers o on ... where a.block < t.block and o.block > t.block)` held
for 0 rows in place of 143, and `NOT EXISTS` for all. `IN` and a correlated count were wrong too. Every table has `block`, so any
subquery over two tables was at risk.

**Cause.** DataFusion makes a join of such a subquery, and puts all the columns that its conditions need under one alias. Both
became the same `block`.

**Fix.** Eight other bugs also came from names that DataFusion interprets, each mended or refused by a check of its own. Now one
pass, `plan/binder`, resolves every name by PostgreSQL's rules before DataFusion sees the statement. Each relation and result gets
a name of its own, no two columns in one subquery's `FROM` share one, and `*`, `USING` and `NATURAL` are written out. The old
checks are gone, with most of their refusals. `carry_columns` in `plan/correlated.rs` passes the needed columns up through the
subquery, and refuses it if two of them would still have one name.

**Wrong guesses.** The first binder refused a correlated CTE that is named twice, and a subquery in `FROM` whose condition names a
column that an alias renames. 0.3.0 answered the second rightly. It also folded capitals beyond ASCII, and took a CTE that an
inner `WITH` hides for a use. Running the same random queries on both versions, and an independent test, showed these.

**Cost.** One more pass over each statement. A subquery with two conditions that each put the outer row beside an `EXISTS` or `IN`
under `OR` is refused, where 0.3.0 could be wrong. Results of a subquery that share a name now keep it under `*`, as in
PostgreSQL: 0.3.0 showed the second as `k:1` or `k_1`.

**Tests.** `columns_of_one_name_in_a_correlated_subquery_stay_apart`.
`random_queries_whose_names_clash_get_the_answers_that_postgres_gives` uses the same few names for everything. With 0.3.0's
planner, 124 of its first 1,500 queries got wrong rows.
