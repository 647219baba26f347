# A workbook of prices could state another currency, scale or date unnoticed

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** A material difference was set aside by a price that its file did not give in the threshold's currency, or not for the bound's day.

**Cause.** Four things went unread: the currency in a number format, the notes below a second table of prices, a date in the sheet's name, and a factor as in `USD x1000`.

**Fix.** The formats' currencies must fit each other, the heading and the column of currencies. Notes below or beside another table must be named like any other text. So must a sheet's name with three digits or more, unless it only gives the bound's day. A currency may not mix digits with other signs.

**Cost.** A name such as `Top 100`, and a local sign such as `zł` beside `PLN`, need `--ignore-text`. A currency in a sheet's name, a date there with two digits, and a date in the file's name are still unread.

**Test.** `the_currency_in_a_prices_format_is_that_of_the_others_and_of_its_table`, `a_note_beside_another_table_of_prices_must_be_named`, `a_date_in_the_name_of_a_sheet_of_prices_is_the_bounds` and `a_prices_currency_is_that_of_its_heading_and_has_no_scale`.
