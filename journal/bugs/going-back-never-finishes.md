# Going back to 0.2.0 never finished after the upgrade's steps

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The upgrade to 0.3.0 has the Corvid endpoints upgraded too. A cluster that was then restored with 0.2.0 stored nothing, and reported
"HTTP status 404". On loopback it worked.

**Cause.** Over a network 0.2.0 asks for a codec that later endpoints do not have. The manual's way back undid one step of the upgrade, and not that one.

**Fix.** The manual now takes the endpoints back too, and says which backup to restore. An independent review by a model agreed that this is all that can be
done: 0.2.0 cannot be changed, and the endpoints keep no code just for old programs.

**Test.** None in the project, since it needs 0.2.0's program. The finder's own runs with 0.2.0's endpoint got back to W, and I did not repeat them.
Going back from this version to 0.3.0 passed two independent tests, run by a model.
