# A guard inside a total did not cover its subquery

**Found by** an independent test of [the fix for other guards](guard-does-not-reach-into-a-subquery.md), run by a model.

**How it showed.** `sum(case when k > 0 then (select … 4 / k) end)` failed with "division by zero". So did a `FILTER`, and a `CASE` in `GROUP BY`.

**Cause.** An aggregate step's subqueries are moved into a step below it, long before guards are taken into them. Their guards stay above.

**Wrong guesses.** The first was that the rule only had to visit aggregate steps too, but by then they have no subquery. The second was that guarding the subquery
is enough. `4 / k in (select …)` also divides outside it, to see whether the operand is NULL.

**Options.** To copy the guards when the subquery is moved would show them to the check of limits past W, where `<>` in a `CASE` means more than in a `FILTER`.

**Fix.** Each result below an aggregate step that has a subquery, and is used just once, is guarded as if it stood where it is used. A `FILTER` guards its total's arguments.

**Cost.** A `CASE` for each such row.

**Test.** Eight more cases in `a_guard_reaches_into_a_subquery`. Two of them check that one total's guard does not reach another's subquery.
