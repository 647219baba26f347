# A slip within a fund's number passed for another fund

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files, run by a model.

**How it showed.** A limited analyst reconciled `fund-0001`. A row of `fund-000l` was skipped with a note, and the books agreed.

**Cause.** Names are compared without their closing numbers. The slip ended the number early, so `fund-000l` was compared with `fund`.

**Fix.** A name that is one slip from the fund's, and has a longer stem, is refused. A name that begins with the whole of the fund's is left to the
older rule. At first only `Class 1A` was, and an independent test found `Class A2` refused beside `Class A` (`sibling-fund-is-taken-for-a-slip`).
That let `fund-0001q` pass, as the next test found (`stray-letter-after-fund-is-skipped`), so an added small letter is a slip again.

**Limit.** A slip that gives another number, as `fund-0011` does, is the name of another fund, and only the note shows it.

**Test.** `a_slip_within_the_number_of_a_fund_is_not_taken_for_another_fund`.
