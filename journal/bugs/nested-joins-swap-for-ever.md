# Nested joins with no equality swapped their sides again and again

**Found by.** A lead from reading the code, which a test then confirmed.

**How it showed.** Sixteen left joins of one large table to tables of one row did not end.

**Cause.** A join whose kept side does not fit swaps its sides, and reads both again. The joins within them started afresh, and had to fail and swap once more. Each level doubled the tries.

**Options.** Remembering a swap for all later runs of a plan would bind every round of a recursion to a choice that one round made.

**Fix.** When a side is read again for a swap, its own joins keep the sides that they ended with. So each swaps once.

**Wrong guess.** The first test had large tables on both sides, and passed without the fix. That fails at once at each level. The tries double only where a swap succeeds.

**Cost.** None.

**Test.** `nested_joins_with_no_equality_each_swap_their_sides_once`.
