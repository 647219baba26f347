# `--total-row drop` dropped a real row and kept the total

**Found by** [an independent test](../check-of-the-rules.md), run by a model. No release had it.

**How it showed.** `,Consolidated,650` stood above rows that were numbered 1, 2 and 3. Row 3 was dropped, since 3 = 1 + 2, and the sum was 950.

**Cause.** The first row was tested only if the last did not add up. More generally, `drop` says that a table has a total, and was taken to say that every candidate is one.
So row 3 was also dropped beside a labelled `Total` or `Subtotal`, and of `Consolidated,5` and `Oak,5` it was Oak that went.

| Option | Why not |
|---|---|
| Drop both ends | One of them is real |
| Prefer the row that adds up in more columns | A total with a year adds up in fewer than a real row with blanks may |
| Take a column of 1, 2, 3 for no figures | Decimals of 6, 12 and 18 do the same |
| Drop a row with no label only if it is the only candidate | Chosen |

**Fix.** With several candidates, the table is refused even under `drop`, and the refusal names them all. The user labels the real ones `Total`. That settles it, since a labelled total of all rows now shows its terms to be ordinary,
in whichever column they add up by chance.

**Cost.** A table with `Subtotal` rows and a last total under another label must be edited, and so must one of two rows with the same figures.

**Tests.** `a_row_with_no_label_is_dropped_only_if_no_other_may_be_the_total` and `a_labelled_total_shows_its_terms_to_be_ordinary_in_every_column`.
