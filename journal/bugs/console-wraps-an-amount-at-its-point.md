# A wrapped amount read as 0

**Found by.** An independent test of the console, run by a model.

**How it showed.** At 1280 px a statement had `0` on one line and `.000658` in small grey type below it.

**Cause.** To fit seven columns, a fraction could go under its whole part.

**Fix.** An amount wraps only after a comma that has two more groups behind it, or after each six places once a digit other
than 0 has shown.

**Cost.** A statement of very small amounts may need scrolling.

**Test.** "no amount wraps so that its first line reads as a smaller one" in `console/test/answers.test.js`, seen to fail.
