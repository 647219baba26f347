# A spreadsheet's date was read as a block

**Found by.** An independent test that followed up other tests' leads, run by a model.

**How it showed.** Books had 46021, a spreadsheet's number for 2025-12-30, under `As Of Date`. They were reconciled at block
46021, three months earlier, where they happened to agree, and `certify` signed that.

**Cause.** All headings of `as_of` were one column, in which a number is a block.

**What was weighed.** A fixed range of years would have refused many more true blocks than the chain's own days do.

**Fix.** A bare number is refused under `As Of Date`, and taken under `As Of Block`. Under the other headings it is refused
if, as a spreadsheet's count or as `20251230`, it is a day between the chain's first and a year after W. An `--at` that comes
to the same block settles it.

**Cost.** About 730 block numbers for each year of the chain need the heading `As Of Block`, or `--at`.

**Test.** `books_are_read_alike_by_reconcile_certify_and_sql`, seen to fail.
