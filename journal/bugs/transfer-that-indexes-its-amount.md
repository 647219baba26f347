# A `Transfer` that indexes its amount in place of its recipient is read as ERC-20's (open)

**Found by** a review of the documented limits, by a model, and shown by the test below.

**How it shows.** `Transfer(address indexed from, address to, uint256 indexed value)` with a value below 2^160 is in `transfers`, and in
balances, with its amount as the recipient and its recipient as the amount. Binding the contract's ABI changes nothing.

**Cause.** The event is byte for byte a well-formed ERC-20 transfer, and the built-in tables come first for every contract.

**Without an ABI no fix is possible.** Two chains with the same bytes, one of each meaning, must get the same answer.

**With a bound ABI it is open.** Three ways were weighed, and none was built:

| | Why not |
|---|---|
| The bound ABI takes the event from `transfers` | Balances come from the event's shape and would stay wrong, and would then disagree with `transfers` |
| Balances follow the ABI too | A certificate does not hold the ABIs, so a replay could not give its balances. Every binding would rebuild the index |
| Refuse the ABI | The balances stay as wrong, and the ABI's other events are lost |

The fix is a new token rule, as `indexed_amount` is for the other layout. That needs a new form of posting, for which the index's
format has no bit left, a key in the locator for the recipient, and the rule in certificates and both verifiers.

**Test.** `known_issue_a_bound_abi_does_not_read_a_transfer_that_indexes_its_amount_and_not_its_recipient`, which is expected to fail.
