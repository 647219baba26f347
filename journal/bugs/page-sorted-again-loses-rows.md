# A page that was sorted again lost rows

**Found by.** An independent test of 0.4.0, run by a model, from DataFusion's history.

**How it showed.** `select * from (... order by s desc limit 10 offset 10) p order by s desc` gave no rows. `LIMIT n OFFSET m` gave
n − m, so the first page looked right.

**Cause.** DataFusion 55 moved the outer sort below the limit, and gave it the limit's count without its offset.

**Fix.** [DataFusion 56.1](../datafusion-56.md). A fence above each limit was considered, so that no later release could move a sort
through one. It would also hide the query's own `ORDER BY` from the rule that keeps it, so it was not built.

**Test.** `a_page_that_is_sorted_again_keeps_its_rows`, and the rule `paged` of `forms.txt`.
