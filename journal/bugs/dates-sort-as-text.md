# The latest price was the earlier one

**Found by.** A review of 0.6.0's known issues, run by a model.

**How it showed.** In an own table, `order by as_of desc limit 1` picked `Sep 2025` over `Dec 2025`. So it did for six of seven forms that were tried, such as `Sep-25`, `12/2024` and `Q4 2024`. The known issues called such forms rare.

**Cause.** A column became text unless a list knew its form. Three earlier fixes had each added to that list: [units](own-table-loses-its-first-row.md), [numbers among words](own-table-trusts-usual-headings.md) and [words after a time](zone-abbreviation-makes-text.md).

**Fix.** A column that was only guessed to be text, and has a digit, cannot be ordered until its heading says `::text`. [The check is of the query](../rules-for-own-tables.md#the-order-of-text), so the three guesses about files are gone.

**Cost.** `order by symbol` over `TK1`, or over `Fund 9`, needs the heading.

**What is left.** Names of months or days with no digit, such as `Jan` and `Feb`, sort as the words that they are.

**Tests.** `it_is_ordered_in_no_way_until_its_type_is_stated`, `it_can_be_shown_compared_grouped_and_converted`, `text_with_digits_is_in_doubt_of_its_order_until_its_type_is_stated`.
