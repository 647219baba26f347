# During a gap, a refusal only said to ask later

**Found by.** A trial audit of 0.4.0, run by a model.

**How it showed.** With an event withheld, a question about a later date got "ask later", however long the gap lasted. `status` and `gaps` exited 0, so a script had to parse their output.

**Cause.** The refusal knew W, and not why W stood.

**Fix.** `State::obstacle` names the gap or the dispute that is in a block's way, and both the refusals and the new `wait` use it. A gap counts only in a settled block, and only up to the checkpoint that is needed.
During backfill there may be gaps far past a date, whose block is not known yet, so for a date only a gap at W counts. `status` and `gaps` take `--check`. They do not fail without it, since scripts rely on that.

**Test.** "a wait fails on a gap…" in `console/test/tools.test.js`. It was seen to fail while a limit in SQL still lacked the cause.
