# Books of a day's end agreed with its morning

**Found by.** Reading the code while other bugs of closed periods were fixed.

**How it showed.** Books with the `as_of` `2025-12-31` were compared at `--at 2025-12-31T00:00Z`, with no word. Books that lacked that day's movements agreed. With `2025-12-31Z` in the file they were refused.

**Cause.** A date with no zone was accepted if `--at` had the same date, and then went unread.

**Fix.** It is read as the end of that day in the zone of `--at`, and must come to the same block, like any other `as_of`. Refusing every `--at` with a time was simpler, but `23:59:59` is a usual way to write a year's end.

**Cost.** Books that are struck at 17:00 and dated with the day alone need that time in `as_of`, or the column ignored.

**Test.** `books_are_read_alike_by_reconcile_certify_and_sql`.
