# Guessed text was ordered after `USING` or `INTERSECT`

**Found by.** [An independent test](../check-of-the-rules.md).

**How it showed.** `select max(month) from s join t using (month)` compared `t`'s months as text. With `t` first it was refused.

**Cause.** The shared column is planned as one side's, and took only that side's doubt.

**Fix.** The two keys of `USING`, `NATURAL` and `INTERSECT` share their doubt. The plan cannot tell the shared column from `s.month`, so that is refused too. `EXCEPT` gives none of its second side's values, and is left alone.

**Test.** `it_is_ordered_in_no_way_until_its_type_is_stated`
