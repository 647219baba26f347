# Times in EDT were read as text

**Found by** an independent test of the clients, run by a model.

**How it showed.** In an own table, `9 Jun 2025 17:00 EDT` sorted after `30 Jun 2025 17:00 EDT`, so a query for the latest price gave the wrong one.

**Cause.** `EST` is in the database of zones, and was refused as doubtful. `EDT`, `BST` and `GMT+2` are not, so those cells did not look like times at all.

**Fix.** A date and a time with one more word, a code such as `-0500 EST`, or a name that ends in `Time`, looks like a moment, and is refused for its zone. A longer remark stays text.
Our first fix lacked the codes, which an independent test found.

**Test.** `a_time_is_kept_as_it_is_written_or_refused`.

## Any words after a time

`9 Jun 2025 17:00 Eastern time` was still text, and stayed a known issue. More names would not have ended it: `heure de Paris` and `London close` are zones too.
Now every value that starts with a date and a time looks like a moment, whatever follows. So do `at 17:00`, `5pm` and `17h00`, which had the same fault.

**Cost.** A column of notes needs `::text` if half of them start with a date and a time.

**Test.** `times_are_not_left_to_sort_as_text_whatever_follows_them`.

**Since.** [One rule about the order of text](dates-sort-as-text.md) replaced the guess at what would sort wrongly, and its test.
