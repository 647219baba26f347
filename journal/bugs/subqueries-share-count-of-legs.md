# Two subqueries with different numbers of branches gave one value

**Found by.** An independent test of 0.3.0, run by a model. Only its description was kept, so the case was made again from that.

**How it showed.** Two subqueries that each summed a `UNION ALL` of one table, one with two branches and one with three, gave the
same total.

**Cause.** Such a union becomes one scan that repeats its rows. The count of repeats was only in the table behind the scan, which
DataFusion leaves out when it compares plans. It runs only one of two equal subqueries.

**A wrong guess.** The first test passed without the fix. The binder numbers a subquery's names, and those numbers happen to tell
the plainest pair apart. The test now has a pair with equal numbers.

**Fix.** The count is in the name of the scan's last column.

**Test.** `subqueries_that_differ_only_in_their_number_of_branches_are_each_run`.
