# Ignoring one of two like columns ignored both

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** A funds file had `to_block` and notes headed `To Block?`. The refusal advised `--ignore-columns`, and then
both were dropped, so a wallet that had left still counted.

**Cause.** Names to ignore are matched without case or punctuation, which fitted both headings.

**Fix.** Where several headings fit and could be read as a column, a name means only the one that is spelt just so. Otherwise
the file is still refused, and the message offers `column 3` or `column 4`, which now name any column. Like headings that are
only notes still go by one name.

**Cost.** None.

**Test.** `of_two_like_headings_only_the_named_one_is_ignored`, seen to fail.
