# An endpoint's reply took 64 times its size

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** One of two endpoints answered with 30 MB of `[{},{},…]`, and all three nodes ran out of memory. Their peaks now grow by 50 to 110 MiB.

**Cause.** Only the text was limited, and every three bytes of it became a whole reply in memory. The same held for the lists inside a transaction, a receipt and a proof, for a block's members, and for the signer's untyped values.

**What I first thought.** To count the commas before parsing, in one place. But spaces defeat a ratio, and an absolute limit that admits the largest true block still allows 700 MB.

**Fix.** Each list either has a limit, or has in every item a string as long as an address (`json/bounded.rs`). Receipts are converted as they are read. The replies to one set of calls share the limit of one, 256 MiB.
The signer, `balances` and a replay use the same code.

**Cost.** A log with a short address or topic makes its whole reply malformed, where it made one block unreadable.

**Tests.** `more_replies_than_any_batch_has_are_not_kept`, `no_list_in_a_block_is_kept_if_its_items_are_empty` and `a_proof_that_is_deeper_than_any_trie_is_not_kept`. All fail without the fix.
