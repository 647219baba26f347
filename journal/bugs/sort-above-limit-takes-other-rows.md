# A sort above a limit changed which rows the limit took

**Found by.** An independent test of 0.4.0, run by a model, from DataFusion's history.

**How it showed.** The first three lines of `books`, sorted outside, were the three largest of all lines.

**Cause.** A list has one order, so its limit gets no sort keys. DataFusion 55 took such a limit to want any rows, and moved the outer
sort below it.

**Fix.** [DataFusion 56.1](../datafusion-56.md).

**Test.** `a_sort_above_a_limit_keeps_the_rows_that_the_limit_takes`, and the rule `paged` of `forms.txt`.
