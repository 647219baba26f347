# One upgraded node stops a cluster of the release before

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One node without a vote ran the new build for 5 s beside a cluster of 0.5.0. Every voter stopped, and 0.5.0 never started again. A whole upgrade healed it.

**Cause.** The node's registration was committed in a format that the voters could not read. The TLS handshake names a protocol just to keep such nodes apart, but its number was raised by hand, and we had forgotten to.

**Fix.** The protocol's name has the release's version. There are no rolling upgrades, so nothing is lost by that.

**Test.** `a_node_of_an_earlier_release_cannot_connect`.

## The way back dropped the query log

The same test followed the manual back to 0.5.0 and up again. The last step, `set-archive --empty`, was written for 0.4.0, which has no archive. After 0.5.0 it needlessly left the query log behind.
The manual now tells the two apart. No test reads it, and the test's script keeps the log without that step.
