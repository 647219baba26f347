# The other sheets of a workbook of prices

**Found by.** An independent test of the audit, run by a model, found that no sheet of prices could be named. That a scale in unusual words passes on a cover was a known issue.

**How it showed.** A workbook of prices with a second sheet was refused, and so was the `--sheet` that the refusal asked for.

**Cause.** The files beside the books were given no sheet at all. That also kept covers of prices from being read, so merely passing the option on would have let in each scale that the list of words lacks.

**Fix.** `--sheet` takes `prices:` and `exclude:`, as the other options do. A sheet's name cannot have a colon, so the list is split only before those. For prices, all text on the other sheets must be named, whatever its words, and no `--sheet` is then needed.
Another sheet with a table of prices is passed over once one is named, but not its titles.

**Cost.** A workbook with over 200 other rows must have its prices saved by themselves.

**What is left.** The covers of books still go by the list of words. Their amounts are compared with the chain.

**Tests.** `all_text_on_the_other_sheets_of_prices_must_be_named` and `each_file_of_a_reconciliation_has_its_own_sheet`.
