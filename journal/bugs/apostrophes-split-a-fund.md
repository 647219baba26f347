# Two kinds of apostrophe made two funds

**Found by** an independent test of the analyst's manual, run by a model.

**How it showed.** `St James's` and `St James’s` in one file became two funds, each without the other's wallets. Importing our own CSV export of `+Alpha`, which
guards it as `'+Alpha`, made a new fund.

**Cause.** Spellings of one name could differ in double quotation marks, but not in single ones.

**Fix.** A new fund's name is refused if it differs from another's only in the kind of an apostrophe, or in a leading one.

**Wrong guess.** The first fix dropped apostrophes wherever names are compared. An independent test of it got a wrong certified answer: 0.3.0 had registered `Class A` and
`Class A'`, and for an analyst who is limited to the first, the second's rows in the books were added to it. Books are now matched as before.

**Cost.** None.

**Test.** `a_table_that_could_be_misread_is_refused`, and `funds_that_differ_in_an_apostrophe_stay_apart`.
