# Time zones came from each host's tz database

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** One node had the rules of 2023 for `Asia/Almaty`. It certified another total than the rest, at the same block
and versions, and took a date for another block. `at` also took `localtime`.

**Cause.** `jiff` read the host's `zoneinfo` folder, or `TZDIR`.

**Fix.** The tz database is built into the program, and `jiff` is built with no way to read another.

**Cost.** A change of the rules now needs a new release. Two releases may differ on the dates that such a change moves.

**Test.** `the_hosts_tz_database_changes_no_answer`.
