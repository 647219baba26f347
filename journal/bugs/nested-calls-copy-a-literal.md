# Nested calls copy a long literal (open)

**Found by** an independent test of the fixes to SQL, run by a model.

**How it shows.** Fifteen levels of `length(nullif(left(token::text, …), '0xa'))` around a `strpos` with a literal of 60 kB took 4.6 GB. The node's guard then ended the request, and the node lived.

**Cause.** Not traced. With a short literal it passes, so some step seems to copy the expression at each level.

**What to try.** Count a plan's literals in bytes after each rewrite. No fix has been tried, and no test shows it, since one would take gigabytes.
