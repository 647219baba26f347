# The console showed an old reconciliation as current

**Found by.** An independent test of the console, run by a model.

**How it showed.** After a wallet was added to a fund, its Reconciliation tab still said that the books agree, and offered
that certificate. A break's links led to figures under the new list with no word. Likewise, after a date was edited, the old
figures and their buttons stood under it unmarked.

**Cause.** A kept result was matched only by its bound, and nothing tied an answer to the fields above it.

**Fix.** A kept result is shown again only if its file and options are the same, and the node still gives the same block and
digests. A link carries the lists' versions, and its page warns if they differ. While a form differs from what was sent, its
answer is greyed, under a warning and without buttons.

**Cost.** One trivial query, which is logged, on each return to a reconciliation.

**Test.** In `console/test/answers.test.js`, "a reconciliation is not shown again once the fund list has changed", "an answer
under an edited question is marked" and "a corrected file can be chosen again", all seen to fail.
