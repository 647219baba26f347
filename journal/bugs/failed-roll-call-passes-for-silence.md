# A roll call that failed passed for silence

**Found by** a reading of the restore's code, by a model.

**How it showed.** `restore --archive COPY` went on although it could not write its roll call to the place that the backup names. An idle cluster that ran there was then neither heard nor stopped, and the two would have acknowledged different changes.

**Cause.** The code argued that no cluster records in a place that takes no writes. But one request can fail, and the operator's machine may only be allowed to read.

**Fix.** The restore is refused, as `set-archive` already was. `--accept-older-copy` goes on. The restore's cheap refusals now also come before it reads every pack.

**Cost.** A restore from a copy needs that option if the old archive's disk has become read-only.

**Test.** `a_roll_call_that_cannot_be_made_does_not_pass_for_silence`.
