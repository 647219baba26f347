# A scale went unseen in a file's name, on a cover, and in an own table

**Found by** a review of the known issues of 0.5.0, run by a model.

**How it showed.** `books in thousands.csv` was read as whole amounts. So was a workbook whose cover said so, once `--sheet` named the table's sheet, and an own table's 5 that showed as `5k`.

**Cause.** A node never got a file's name, and read no sheet but the named one. Formats were checked only in columns of amounts, which an own table does not declare. Its comments were not read either.

**Fix.** The command line and the console send the name. That, the sheet's name, the other sheets and an own table's comments are searched for the usual wordings of a scale. Books are then refused until `--ignore-text` names the words.
An own table is refused for them, or for a format with a scale, until a heading says `::numeric`. Percentages and units such as `days` pass.

| Rejected | Why |
|---|---|
| Refusing all unknown words, as [for titles](../files-that-fail-closed.md) | Every file has a name, and every cover has text |
| Any `thousand`, `million` or `k` | `Thousand Oaks`, `USD 5 million` and `Fund K` are ordinary |
| Every cell of another sheet | The heading `NAV ($m)` speaks only of its own column |

**Cost.** A scale that is meant only for another sheet must be named too.

**What is left.** A list misses wordings and languages (`known_issue_a_scale_in_unusual_words_is_not_seen_on_a_cover`).

**Test.** `a_scale_in_a_files_name_is_refused_until_it_is_named`, `a_scale_is_told_from_an_ordinary_name`, `a_scale_on_another_sheet_or_in_the_sheets_name_is_refused_until_it_is_named`
and `a_format_that_scales_a_column_of_an_own_table_is_refused_until_its_type_is_stated`.

**Since.** Own tables [are read as their cells stand](../rules-for-own-tables.md#scales), so the test of their formats is gone.
