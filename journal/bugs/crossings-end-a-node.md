# Provisional questions about a fund with many negative items ended a node

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** One wallet of a fund had sent 2.5 million items that no event had minted. Provisional holdings on 40 connections then took a node past its 5 GiB. No release had this fault.

**Cause.** [The crossings](../wallets-below-zero.md) were one sorted list. A provisional question copied it to cut off later blocks, and again to add its own, and nothing was reserved for that. Each certified block with a crossing copied it too.

**Fix.** They are now a few sorted runs, each with the block at which it ends. A question shares them, lowers those ends, and adds one run of its own. Certified runs of like length are merged, by one task for each fund.
Charging each question for its copy would have kept the node alive, but refused questions that ask for ten rows.

**Cost.** A look-up searches each run. The one shared copy still takes about 100 bytes for each crossing, and the cache counts no more than a quarter of its size for one fund.

**Test.** `neither_a_new_block_nor_a_provisional_question_copies_the_earlier_crossings`. It tests the new structure, so it was not seen to fail.
Both went when [suspects](../suspects.md) replaced the crossings. `a_wallet_with_more_dips_than_a_question_holds_is_judged_all_the_same` has such a wallet now.
