# What transactions were rounded by was in no total

*Partly reversed: [rows that cancel are now breaks, and more rows no longer widen the tolerance](errors-that-cancel-pass.md).*

**Found by.** An independent test, run by a model.

**How it showed.** One row of books that were kept to two places was raised by 5 tokens, worth 13,250. With `--places 2 --threshold 1000` that was one break. After 1,001 rows of `0.00` were added under the same hash, the command
said `Breaks: 0. Set aside: 0.` and showed no bridge. The certificate had no warning, and its replay was accepted.

**Cause.** There were two. Each row of a transaction widened its tolerance by half a place, even a row of zero. And totals were made from breaks only. A rounded row is a match, so what it differed by
was a step of its bridge, with no class and no value. Honest rounding was left out in the same way, however much it was worth.

**Fix.** Rows of zero no longer count. That alone would not do, since pairs of +0.01 and −0.01 widen the tolerance too, and a transfer may really be split into many rounded rows. So a bridge now carries a price, and its rounding is
one difference of that class, in both verifiers too. The warning that small differences add up to the threshold now counts rounding, also for balances.

A row for each rounded match would give a true gross value. It was not chosen, since nearly every row of rounded books would then be listed twice.

**Tests.** `rows_of_zero_do_not_turn_an_error_into_rounding`, `a_verdict_with_no_break_warns_of_what_rounding_is_worth_and_of_doubtful_matches` with the mutation `rounding-in-no-total`, and "what transactions are rounded by…" in
`console/test/reconcile.test.js`.
