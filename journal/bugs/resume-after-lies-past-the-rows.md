# An export's `resume_after` lay past its rows

**Found by.** [An independent test](../check-of-the-rules.md), before any release had the feature.

**How it showed.** `where block <= (select max(block) from mine) and block <= 447` ended at block 300 and named 447, so a loader skipped 782 rows. So did a comparison of rows, a filter on a row's number, and a lower limit that is negated, as in `(block > 300) = false` or `NOT EXISTS`.

**Cause.** A filter that was not plain counted only on a table with no limit at all. `<>` and lower limits never counted.

**Fix.** [Only plain limits give a block to resume after](../where-an-export-ends.md). Any other test of a block or a time withholds it, as does a lower limit wherever the lack of a row can keep another.

**Test.** `an_export_is_for_resuming_only_if_plain_limits_alone_end_its_rows`
