# Two keys of grouping sets became one after a rewrite

**Found by.** An independent test of the fixes to SQL against PostgreSQL, run by a model. 0.3.0 has it too.

**How it showed.** With results `time at time zone 'UTC'` and `timezone('UTC', time)`, `group by rollup (a), b` repeated each detail and had no
subtotal. So did `select +block, block ... group by block, rollup (+block)`.

**Cause.** The check for keys that are planned as one had its own list of rewrites, which lacked some. And a key that the binder had
turned into a position was not followed if its result had no alias.

**Fix.** The check runs the planner's own rewrites, so a new one cannot be forgotten. Positions are followed to any result.

**What I first got wrong.** Keys that differed by any known respelling still counted as one to PostgreSQL. An independent test of the fix showed that `substr`
and `substring` are two (`respelt-keys-merge-in-grouping-sets`). Now only brackets and the writing of names and casts count, and any other pair is refused.

A third test found the reverse: PostgreSQL's parser reads `between` as two comparisons, `in (1)` as `= 1`, and so on, and has one key where we had two
(`keys-of-grouping-sets-still-differ`). Those pairs are refused too, as `keys_of_grouping_sets_that_only_postgres_reads_as_one_or_as_two_are_refused` shows.

**Not changed.** `ceil` beside `ceiling` as keys of grouping sets is refused for the same reason. `select 1 end` needs `AS`.

**Test.** `a_key_of_grouping_sets_is_known_in_each_spelling`, with more cases.
