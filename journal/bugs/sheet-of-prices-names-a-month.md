# A sheet of prices could name another month, and a note in two cells passed

**Found by.** An independent test of the fixes to prices, run by a model.

**How it showed.** Prices on a sheet named `30 June` valued December's differences with no warning. So did a workbook whose other sheet ended in the cells `All prices on both sheets are in` and `BTC`.

**Cause.** A name needed three digits to be doubted. A row of another table was any with something in its column of prices.

**Fix.** A name is doubted if it has a month, or any number but one that counts sheets. A row with several words is a note unless its price has a digit.

**Cost.** A sheet named `Prices 2` needs `--ignore-text`. Months are known only in English.

**Test.** `a_date_in_the_name_of_a_sheet_of_prices_is_the_bounds` and `a_note_beside_another_table_of_prices_must_be_named`

## A second find

A later independent test, run by a model, got last year's prices through on sheets named `YE24`, `Dez24` and `Qtr2`. Any word before one or two digits passed for a count of sheets, unless it was among four that name a period.

The list is now the other way round: it has what spreadsheets call a new sheet, and any other word before a number is doubted. A gap in it costs a refusal, and no wrong answer.
The tests' own sheets were called `S1`, which is a half-year in French, so they are now `Sheet1`.
