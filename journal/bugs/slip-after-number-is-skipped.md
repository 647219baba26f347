# A mark after a fund's number made it another fund

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by** an independent test of the analyst's manual, run by a model. 0.3.0 has it too.

**How it showed.** An analyst who is limited to `fund-0001` sent books with a row for `fund-0001.`, `fund-0001*` or `fund-OO01`. The row was left out with a note,
and "breaks: 0" was certified. The manual refuses a name within two slips.

**Cause.** Any last character that is no lower-case letter passed for a share class. And the name was short, so allowed one slip, by its stem `fund-`.

**Fix.** A closing mark counts as a slip, and the rest of the name is judged without it. Two wrong characters in the number count by the whole name's length.

**Wrong guesses.** The first fix cut the marks off and then allowed two more slips. An independent test of it found `Harbour (A)` refused beside `Harbour`.
The second took only the exact name before the mark, and the next test found `fnud-0001.` skipped again.

**Cost.** `Fund A+` beside `Fund A` is refused for a limited analyst, who must remove its rows.

**Test.** `a_slip_within_the_number_of_a_fund_is_not_taken_for_another_fund`.
