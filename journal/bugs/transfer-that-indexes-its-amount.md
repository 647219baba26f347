# A `Transfer` that indexes its amount in place of a party was read as ERC-20's

**Found by** a review of the documented limits, by a model (K20).

**How it showed.** `Transfer(address indexed from, address to, uint256 indexed value)` with a value below 2^160 was in `transfers`, and in
balances, with its amount as the recipient and its recipient as the amount. Binding the contract's ABI changed nothing.

**Cause.** The event is byte for byte a well-formed ERC-20 transfer, and the built-in tables came first for every contract.

**Fix.** A bound ABI that indexes other fields of a built-in event now contests that table for its contracts, as ABIs that clash contest each
other. Such an event is undecoded, as `ambiguous_abi`, and counts so for the party in its data too. A token whose `Transfer` is contested has
the rule `unread`, which counts nothing. The decoder version gives that rule, and a certificate lists it with the others, so a replay needs no ABI.

A version that 0.3.0 made keeps its reading, which its stored outcomes have. A node that finds such an ABI registers it again, which makes the next version.

**My wrong guess.** I had held that a fix needs a new form of posting, for which the index has no bit left. That is only so for reading the layout
rightly. Rules are applied when a question is asked, and undecoded events are already counted again under each decoder version.

**Cost.** The token is in no balance, and a binding cannot be undone, so a wrong one leaves only the earlier `decoder_version`. A cluster with
such a token decodes each transfer singly, and reads more of each page for an address in no fund. In any cluster, a count of a built-in table under an
earlier decoder version no longer borrows a later one's outcomes. The verifiers of 0.3.0 reject a certificate with the new rule.

**What it leaves.** With no ABI bound to the contract no fix is possible: two chains with the same bytes, one of each meaning, must get the same answer.

**Tests.** `a_transfer_that_a_bound_abi_indexes_otherwise_is_not_read_as_erc_20s`, `such_an_abi_that_0_3_stored_keeps_its_version_and_gets_another` and
`a_token_whose_bound_abi_contradicts_erc_20_is_in_no_balance_and_both_parties_are_warned`.
