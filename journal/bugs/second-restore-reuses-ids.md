# A second restore of one backup used the first one's IDs

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The first restored cluster saved a run of 200,000 breaks. A second restore within 200 s gave the same IDs to other breaks.

**Cause.** IDs skipped to the time in milliseconds, as versions do. But a run takes far more than one ID in a millisecond.

**Fix.** They skip to the time in microseconds. Saving a break takes longer than that, and the number still fits a double. Logs of 0.7.0 replay with the old rule.

**Cost.** Three more digits.

**Test.** `a_second_restore_of_one_backup_skips_the_numbers_of_a_large_run_that_took_a_second`.
