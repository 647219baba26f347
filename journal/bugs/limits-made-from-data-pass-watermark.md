# Limits that constants made from data were certified past W

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by.** Two by an independent test of SQL, run by a model. The rest by going through the limits that the manual said were not
judged.

**How it showed.** Each of these was certified with its rows cut at W:

| Limit | Cause | Now |
|---|---|---|
| `time < make_date(year of max(time), 12, 31)`, the same through text, `round(max(block), -3)`, `max(time) at time zone ...` | Only arithmetic was taken to raise a position | Evaluated at W if the form is plain. If not, any number above 1 among the parts of a date counts as raising it |
| `count(substring(time::text from '^2026-03'))`, `sum((time::text ~ '^2026')::int)` | A match was a limit only in a condition | A pattern with digits is a limit wherever it stands |
| `block - 3000 < from_block` | Only moving the data was noticed, and not moving the column | As `block < from_block + 3000` |
| `time < min(time) over (...) + interval '30 days'` | It passed for a distance between neighbours | As its spelling with a join |
| `a.block = b.block - 3000 and a.block = 400` | It read as a look back from each row of `b` | The last block of `a` that keeps `b` within W is found by bisection, and `a`'s limit is judged against that |

**Fix.** Each needs a plain upper limit on its table, as other involved limits do. Refusing every look-back join whose other table has
an end was the simpler plan for the last row. It would have refused approvals in a month long over, with the transfers of the hour after.

Still not judged: groups, cyclic parts, distances between neighbours, and a look back with no end on either table. They name no period,
and each row that they give is right.

**Cost.** Some harmless questions need `and block <= W`: a look back whose end is by block while its join is by time, and a moved block
that is compared with other data. One test of numbers had the latter, and now has that limit.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered` and
`questions_about_periods_that_are_over_get_answers_that_later_blocks_do_not_change`, both seen to fail.
