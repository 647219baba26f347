# `check` counted a segment as passed although a lost file had kept its sums from being checked

**Found by** a review of the manual's own exceptions, by a model, and then shown by the test below.

**How it showed.** With one segment's events and index lost, the rollup over it could not be compared with anything. The segment in which that rollup starts was still counted among those that passed,
and questions go on using the rollup. `check` as a whole failed if the file was lost when it began, since it lists lost files. If the loss came while it read the copies, it could be clean.

**Cause.** One error meant both "this file is lost" and "a routine audit does not go so far", and the verdict took it for agreement.

| Option | Against it |
|---|---|
| Stop at the lost file | A wrong sum beside it would no longer be found and discarded |
| Discard what cannot be checked | Its inputs are lost, so that would turn answers that are probably right into refusals |
| **Go on, and fail at the end** | |

**Fix.** The auditor notes the first lost file that it needed. A full audit that found no mismatch then reports its blocks as `not checked`, with that file.

**Wrong guess.** I expected the same of a lost run of the locator, and of a segment's own lost index. But no answer uses those, so nothing is left to check.

**Cost.** None. The background audit is unchanged: it reports to nobody, and comes round again.

**Test.** `a_sum_whose_input_is_lost_does_not_pass_the_audit`.
