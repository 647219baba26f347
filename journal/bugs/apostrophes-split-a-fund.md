# Two kinds of apostrophe made two funds

**Found by** an independent test of the analyst's manual, run by a model.

**How it showed.** `St James's` and `St James’s` in one file became two funds, each without the other's wallets. Importing our own CSV export of `+Alpha`, which
guards it as `'+Alpha`, made a new fund.

**Cause.** Spellings of one name could differ in double quotation marks, but not in single ones.

**Fix.** Apostrophes count as spelling too. A funds file with two spellings is refused, and books may use either.

**Cost.** A new fund cannot differ from another in apostrophes alone.

**Test.** `a_table_that_could_be_misread_is_refused`.
