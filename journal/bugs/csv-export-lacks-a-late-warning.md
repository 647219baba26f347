# A CSV export lacked a warning that JSON had

**Found by.** A review of 0.7.0's tests, by a model. An independent test, run by a model, then showed it.

**How it showed.** A query kept thousands of movements, and left out a later one that was negative. JSON warned of it, and CSV did only for some numbers of rows.

**Cause.** A warning that came after the heading was written beside the next row, and there might be none.

**Fix.** The heading has the warnings. Only a long file of movements has them beside its last row, which is held back for that, and its heading says so.

**Cost.** The heading of a file of movements waits for 10,000 rows.

**Test.** `a_long_file_of_movements_has_its_warnings_beside_its_last_row`.
