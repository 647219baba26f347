# A slow worker with two neighbouring ranges held W back

**Found by** an independent test of the core, run by a model.

**How it showed.** A worker with a slow link to the chain had the two lowest ranges. After 70 s it still had them, nothing was
certified, and 133 later segments were stored.

**Cause.** The range that W waits for was handed on only if the very next one was stored, and a worker's tasks take neighbouring ranges.

**Fix.** Any later range that is stored will do. The tip had no such rule at all, so it too is handed on once W has waited 20 s for it.

**Cost.** The slow holder's work on those blocks is lost. The time doubles for each holder, so some holder finishes.

**Test.** `a_straggler_that_has_the_next_range_too_is_relieved_of_the_one_that_w_waits_for` and
`the_tip_is_handed_on_if_w_waits_for_it_too_long`.
