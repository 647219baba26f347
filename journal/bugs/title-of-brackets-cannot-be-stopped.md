# A title of brackets cannot be stopped

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it showed.** A title of a million `(` and one word kept a core busy after a hang-up and a revocation.

**Cause.** [The new reader of plain titles](plain-title-was-refused.md) searched the whole phrase for each bracket. It limited a title's words, and not its bytes.

**Fix.** A title of over 1,000 bytes is not plain, so it must be named.

**Test.** `a_title_may_have_harmless_words_the_files_funds_and_the_bounds_day`.
