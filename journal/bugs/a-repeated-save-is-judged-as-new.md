# The checker judged a repeated save as a new question

**Found by** the slowed scenario `zones`, which broke `watermark_never_falls` and `registries_survive` with one request.

**Cause.** The checker was wrong. Two attempts to save a run lost their replies when their nodes were killed, and one had been made. The repeat, 23 s later, gave that run, at its own block and funds' version, as the manual promises. The checker held it to what had been seen before the repeat was sent.

**Fix.** A save is held to what had been seen before the first attempt with its ID that may have been made. A save that is older than that, or that has another ID, still breaks both promises.
