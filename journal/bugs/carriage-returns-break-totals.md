# Mixed line endings made a right total wrong

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** Books whose rows end in CR, with an LF inside one quoted note, were refused for a wrong total on a wrong
line.

**Cause.** Only LFs were counted once the file had one, so rows shared a line number, and totals are found by that number.

**Fix.** LF, CRLF and a lone CR each end a line, wherever they stand. A large file is never cut between a CR and its LF.

**Cost.** None.

**Test.** `lines_are_counted_whichever_endings_are_mixed`, seen to fail.
