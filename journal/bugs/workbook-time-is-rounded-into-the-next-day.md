# A workbook's 23:59:59.9996 became the next day

**Found by.** An independent test, run by a model, as a lead.

**How it showed.** A time in the last half millisecond of 31 December was read as the date 1 January. Programs often write such a time for the end of a day.

**Cause.** A workbook holds a time as a fraction of a day. The library rounds that to milliseconds, and carries into the date.

**Options.** Keeping microseconds would turn 12:00:01 into 12:00:00.999648 in files whose writers keep eight decimal places. Cutting every time off would do the same harm.

**Fix.** Times are still rounded to milliseconds, but never out of their day. This one is 23:59:59.999, in own tables, books and transactions alike.

The same lead said that `EST` in July is taken as a fixed offset. That had [been mended](workbook-duration-becomes-a-date.md) already: own tables refuse it.

**Cost.** A formula that falls just short of midnight by its own rounding is read as the day before, which is the day that its number has.

**Test.** `the_last_instant_of_a_day_is_not_rounded_into_the_next`.
