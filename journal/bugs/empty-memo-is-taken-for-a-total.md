# A ledger's row with no memo was taken for a total

**Found by** an independent test of the clients, run by a model.

**How it showed.** Own tables of `date,amount,memo`, with round amounts and some empty memos, were refused for a total that they did not have: 12 of 20 with 1,000 rows, and all with 10,000. 0.5.0 took them.

**Cause.** [The search for totals](own-table-counts-its-total-twice.md) judged each marked row alone, and had been tried only on short tables. Among hundreds, one adds up by chance. A memo such as `Net fee` did the same.

**Fix.** A mark counts if a third of the rows that have it add up, or if a labelled row does in four digits or more.

**What failed.** We first also took the mark from a row with a date of its own. An independent test of that fix showed subtotals that were dated at the month's end, and were then counted twice.
So a short table whose only row without a memo is the sum of those above is still refused. It could be either.

**Cost.** A lone subtotal in the middle is missed if it is round or has no label, and many ordinary rows have its mark.

**Test.** `a_ledger_is_not_refused_for_a_row_that_adds_up_by_chance`.

**Since.** [An empty cell marks nothing any more](round-total-is-counted-twice.md).
