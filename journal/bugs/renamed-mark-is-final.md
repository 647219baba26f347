# A final answer changed through a renamed mark

**Found by.** An independent test that followed up a review's leads, run by a model.

**How it showed.** A subquery joined two calls for movements, both limited to block 100, and tested the second's `unexplained`. It gave 0, and after a later event 1. Both were final.

**Cause.** A mark describes all blocks through a call's end, so reading one on a call with no end makes the answer open. The check knew marks by their names. Inside a subquery the binder renames a column whose name is taken.

**Fix.** A mark is an origin, as a block and a time are, and is followed from the call's own columns. So only the call that it comes from is open, and a user's own column of that name opens nothing.

**Cost.** None.

**Test.** `a_mark_is_known_by_its_call_and_not_by_its_name`.
