# Uploads that went silent kept their user's memory for good

**Found by** an independent test of a node's own threads and clocks, run by a model.

**How it showed.** Eight uploads stopped in mid-body, as after a laptop's sleep. Twelve minutes later they were still open, and their user was refused for memory.

**Cause.** A connection with an unanswered request never counted as idle, since an upload or a check may take any time. Nothing watched the upload itself.

**Fix.** Both readers of bodies give up after 11 minutes without a byte, which is the limit for any idle connection. A slow upload may still take any time.

**Cost.** A timer for each part of a body.

**Test.** `an_upload_may_be_slow_but_one_that_falls_silent_gives_its_memory_back`.
