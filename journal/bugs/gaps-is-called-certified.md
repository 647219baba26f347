# An answer from `gaps` was called certified

**Found by.** An independent test of the console, run by a model.

**How it showed.** `select * from gaps` had rows during a gap. Its export had none once the gap had closed, and both were
certified at the same block.

**Cause.** The table has the gaps of the moment, but got the stamp of any other query.

**Fix.** An answer whose plan reads the table is not certified, on every interface, as one that reads the clock is not.

**Cost.** A program that requires `certified` of such an answer must stop doing so.

**Test.** `an_answer_that_reads_the_open_gaps_is_not_certified`, and the browser test "neither the screen nor a file calls
this certified", both seen to fail.
