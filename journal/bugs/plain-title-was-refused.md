# Right books were refused for a plain title, or for no clear cause

**Found by.** A review of 0.5.0 with ordinary files.

**How it showed.** `Year-end books` above the header needed `--ignore-text`. A file with the heading `DateTime (UTC)` was told that no row names fund, date and token, though it had two of them.

**Cause.** No text above the header was read, so all of it was refused. The search for the header kept nothing of the rows that it had passed.

**Fix.** A title passes if each of its words is on a short list, is a fund of the file, or is a date. The server then checks that this day ends at the bound, as it does for `as_of`. A file with no header is refused at the row
that came nearest, with the columns that it lacks, their headings and its unknown ones.

| Rejected | Why |
|---|---|
| A list of harmful words | `in thousands` exists in every language |
| Any date in the bound's year | Books of 2025 would pass at its first quarter's end. A year stands for its last day, so `Books 1000` is refused too |
| Reading `DateTime (UTC)` as the date | Its zone would go unread beside `--zone` |

**Cost.** A title with a firm's name, or in another language, must still be named.

**Test.** `a_title_may_have_harmless_words_the_files_funds_and_the_bounds_day`, `a_title_passes_with_the_day_that_ends_at_the_bound_and_no_other` and `a_header_that_lacks_a_column_is_refused_for_just_that`.
