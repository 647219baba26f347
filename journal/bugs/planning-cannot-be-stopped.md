# Planning went on after its query had ended

**Found by.** It was a known issue. A probe then sent about fifty statements at the limits on size to a release build, and hung up after 3 s.

**How it showed.** Most stopped at once. These went on for seconds, several until the watch ended: long chains of `+` or `||`, a `PARTITION BY` of 1,000 keys, 32 windows of 50 keys,
900 chained CTEs, and a cube beside 1,000 keys.

**Cause.** The planner looked for a stop only between whole passes. Several passes grow with the square or the cube of a statement's size.

**Options.** A thread cannot be killed. Planning in another process would need the snapshot and its tables there. Lowering the limit on terms would refuse long lists, which are cheap.

**Fix.** Our own walks look for a stop at each step. So does what DataFusion calls back: the planning of each relation, and the type of each call.
The passes that call nothing of ours have their input bounded: the keys of a partition and of grouping sets, the steps within each other, and an expression's depth times its input's width.
A rule can mistake a stop for an unknown type, so a plan is checked for a stop once more before it may be cached.

**How they were found.** A scratch build printed each long gap between two looks. After the limits, the longest were about 3 s, with unoptimised libraries on a busy machine.
A release build planned such statements about eight times as fast. This is a search and no proof, so repeat it after an upgrade of DataFusion.

**Cost.** Four new limits, which the manual lists. A statement that joins over 256 tables in a row is now refused.

**Test.** `planning_ends_with_its_query` and `what_a_pass_that_cannot_be_stopped_would_take_long_for_is_refused`.
