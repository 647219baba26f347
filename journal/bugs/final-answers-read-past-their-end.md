# Answers that read past their end were called final

**Found by.** [An independent test](../check-of-the-rules.md), before any release had the feature. A search for the same fault found the marks.

**How it showed.** `reconcile --transactions --at 290` was final with a `not_on_chain` break, and final again with none once the transfer had come in block 1100. `select * from movements('f') where block <= 400` was final, although its marks describe all blocks through W.

**Cause.** Finality came from the stated bound or limit, and not from what was read.

**Fix.** `Extent::horizon`, which chooses how far to look, takes the mark away if that is the present W. A query that reads a mark of a call with no end counts as reading through the bound, in an export's `block` too.

A reconciliation could also be final once its window has passed and every hash is found. That was left out: `final` would then depend on the books and on when they are sent, and the answer already names the `--until` that fixes it.

**Test.** `every_answer_says_whether_it_is_final` and `balances_and_movements_are_final_at_a_stated_end`
