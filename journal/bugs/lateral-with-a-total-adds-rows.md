# An inner lateral join became a left join

**Found by.** An independent test of 0.4.0, run by a model.

**How it showed.** A wallet's receipts beside a grand total gave 928 rows for 145: one of NULLs for each idle wallet.

**Cause.** DataFusion walks a subquery once, and takes each step after a condition on the outer row for one above it. A grand total on
the other side of a join then counts as correlated, and such a total needs a left join. 56.1 still does so, and also refuses any
aggregate that it meets after that one.

**Options.** A refusal, as in 0.3.0, would stop an ordinary question about shares. Swapping the sides mends only this shape.
DataFusion skips a `Subquery` step, but would take one that stood on the right of a join for a lateral subquery, and drop that join's keys.

**Fix.** `plan/opaque.rs` puts a numbered leaf in place of each part that names no outer row, until the join is made. So DataFusion sees
only the path to the correlated conditions. That also keeps it from confusing two equal parts, and ends the refusal of a join with a `LIMIT`.

**What failed.** The first version hid the parts of a nested lateral subquery twice, and panicked. The new grammar found that in its first run.

**Test.** `a_total_beside_the_correlated_rows_of_a_subquery_changes_no_row`, and the rule `beside_total` of `forms.txt`.
