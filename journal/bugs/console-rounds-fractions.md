# The console rounded variances

**Found by.** An independent test of the console, run by a model.

**How it showed.** `stddev(block)` had 17 digits on the screen, the last one wrong, and 32 in its export.

**Cause.** JSON has such a value as a number, and the console kept the written digits only of large integers.

**Fix.** It keeps any number as text that JavaScript would write differently. The API is unchanged, since its manual promises
numbers there, and they have every digit.

**Cost.** None.

**Test.** "SQL shows every digit of a fraction" in `console/test/answers.test.js`, seen to fail.
