# Books that differ from the chain agreed, and a typed block emptied a fund

**Found by** a model's review of the known issues of 0.4.0, with a script for each.

**How it showed.** Books of `7` under `Importi in migliaia` agreed with 7 on the chain. So did a workbook whose `=2*3` was saved as 0. A
`from_block` of `1,100` made a fund own its wallet only until block 100. Digits that a spreadsheet had saved as zeros gave a false break.

**Cause.** The reader listed what is suspect, and took all the rest.

**Fix.** It refuses what it does not read, or can read in two ways: see [files that fail closed](../files-that-fail-closed.md).

**Tests.** `crates/import/tests/files/readings.rs`, `no_formula_is_read_from_a_workbook_that_is_yet_to_be_calculated` and
`what_only_the_chain_shows_to_read_two_ways_is_refused`.
