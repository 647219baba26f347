# A piece that 0.3.0 lost held up the removal of every store

**Found by** the project's own test, which kept it as a known issue.

**Cause.** 0.3.0 did not note who had held a piece of the query log. So any store might have had its last bytes, even one that joined years later.

**Fix.** Before a node joins, today's stores are noted as the possible holders. Those still need `--force`, and rightly: one of them has the bytes, and nothing says which.

**Test.** `a_piece_that_0_3_lost_holds_up_the_removal_of_no_store_that_joined_later`.
