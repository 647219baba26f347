# Minting the simulator's items

**The problem.** The simulator drew each item's sender at random. So 37,701 of the demo's 97,497 balances were negative, which a real token's never are, and a fund's items never netted out:
2,000 ordinary wallets held 154,000 rows. Once answers marked negative balances, nearly every answer of the demo would have carried that warning.

**The design.** ERC-20 transfers already were hops of [flows](chain-generator.md), which can be derived one at a time from a transfer's number. Items needed numbers too. A block's events are now
dealt to three numbered streams, of tokens, ERC-721 items and ERC-1155 batches, by the same selection sampling. Each stream takes its share of what the ones before it leave, so the counts of any block fit.

| Choice | Why |
|---|---|
| Flows of 2 to 8 hops, where tokens have 8 to 32 | A third of the ERC-721 transfers were mints before, and 29% are now |
| An ERC-721 item's ID is its flow's serial number | Random IDs below 100,000 would give one item two holders. One collection in eight still has hashes for IDs |
| A batch keeps its IDs, and every third hop leaves one of each behind | Any flow by itself overdraws nobody, so IDs may be shared among flows |

The demo now has 33,110 balances, and none is negative. In the test's three chains, 60 to 62% of the balances that an item ever had end at zero. Each kind of event stays within 2% of its earlier count.

**Earlier chains.** A profile that 0.6.0 accepted must keep its chain, so this is the key `item_flows`, and it is left out of a state folder's identity while it is false. The built-in profiles set it, which
left two traps:

- A demo that 0.6.0 made names its profile only as `demo`. So a built-in profile keeps the chain of a folder that was made without the key.
- A signing key came from the seed and the chain's ID alone. A replica of `demo` on a new folder would have signed a second history for an old cluster, which is a dispute. Chains with the key now have another signing key.

**Not changed.** Scenarios and most tests still use chains without the key. Their negative balances now exercise the marks.
