# A limited analyst was refused books with a numbered sister fund

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files and the console, run by a model.

**How it showed.** The analyst of `Oak Income` could not send books that also had `Oak Income III`. 0.3.0 took them.

**Cause.** The number was dropped before the names were compared, which made them equal.

**Fix.** The fund's exact name with a number, numeral or capital letter as one more word is another fund. It is skipped and
reported.

**Cost.** `Oak Income` is still refused to the analyst of `Oak Income III`, since the row may have lost its number.

**Test.** `an_unlisted_fund_is_skipped_unless_it_may_be_the_one_that_is_asked_about`.
