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

## What the fix missed

An independent test of it, run by a model, found three faults.

| Script | How it showed | Cause and fix | Test |
|---|---|---|---|
| upgrade-skips-the-repair | After an upgrade, a wallet that had sent 5 was still certified as holding about -10^47 | A node looked for such ABIs once, in its first view, and that is its snapshot's. 0.3.0's repair of clashing ABIs had the same fault. It now looks at each new decoder version | `an_abi_that_comes_into_view_after_the_start_is_repaired_too` |
| clashing-abi-drops-a-bound-erc20 | A contract that was bound to the true ERC-20 ABI took the other too, and its token left every balance for good | An event that equals a built-in one was skipped before its contracts were noted. The pair is now refused, like any other that clashes | `erc_20s_transfer_and_one_that_is_indexed_otherwise_cannot_both_be_bound_to_a_contract` |
| replay-proves-no-transfer-left-out | `verify --replay` "proved" that no ERC-20 transfer was left out, and gave the rule as the token list's | The verdict's words were not changed with the rule. That claim now names the tokens that it excepts | `a_token_that_is_left_out_is_named_where_the_rows_are_called_complete` |

An ABI that adds only built-in events changes nothing and is not registered, so it guards no contract against a later one. A second independent test, run by
a model, showed that with a real cluster (`erc20-abi-that-adds-nothing-guards-nothing`). Registering it would have all of history decoded again, so I left it.
