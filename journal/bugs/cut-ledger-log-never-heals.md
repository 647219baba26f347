# A member whose log was cut short never rejoined

**Found by** an independent test of the core, run by a model.

**How it showed.** With `log.redb` cut short, or a bit of its version flipped, the member tried the same file every second for
ever.

**Cause.** Only the errors that redb calls corruption counted as damage. An early end of the file and an unknown older version did
not.

**Fix.** Both count, so the files are set aside and the member rejoins empty. A read that fails with an I/O error still does not:
it may pass, and may strike every member at once.

**Cost.** None.

**Test.** `a_member_whose_log_is_cut_short_or_of_no_known_version_rejoins`.
