# `block::smallint <> 0` was refused as past W

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** It got `past_watermark`, as did `block::numeric(8, 0) <> 0`. Earlier builds answered both.

**Cause.** The check finds which way an expression goes by evaluating it 2^29 blocks after W, where these casts fail. An expression that
cannot be probed had lately come to count as a period that may end later.

**Options.** Passing whatever cannot be probed would also pass `block::smallint / 300 <> 2`, which does end a period past W.

**Fix.** The probe steps back to the farthest block at which the expression has a value.

**Cost.** One more evaluation for each probe. Once W itself does not fit the type, the table must be closed, or the cast would fail.

**Test.** `a_narrow_cast_of_a_block_is_judged_as_the_block_is`.
