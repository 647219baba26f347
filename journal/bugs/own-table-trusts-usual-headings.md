# A user's table lost a first row that read like headings, and sorted 9 above 10

**Found by.** It was a known issue of 0.5.0. A review of those, run by a model, doubted that nothing could be done.

**How it showed.** A file of `Client` and `Supplier` counted one row. With `007`, `9` and `10` in a column, `max` gave 9.

**Cause.** [An earlier fix](own-table-loses-its-first-row.md) trusted a list of usual headings, which are usual values too. And one code, or a majority of words, made a column text with no word.

**Fix.** The list is gone: a query must name a column of any table of text alone, unless a heading states a type. A column that would be text is refused if that puts two of its numbers in the wrong order, until its heading states the type. Codes of
one width still pass. Refusing every column with a number among words was rejected, since most columns of names have one.

**Cost.** `select *` of a table of text alone is refused. So is a column of references such as `98` and `1002` among words, even if the query does not sort it.

**Test.** `a_first_row_is_in_doubt_unless_the_file_shows_it_to_be_headings`, `numbers_among_words_or_codes_are_not_left_to_sort_as_text`.

**Since.** [One rule about the order of text](dates-sort-as-text.md) replaced the guess at what would sort wrongly, and its test.
