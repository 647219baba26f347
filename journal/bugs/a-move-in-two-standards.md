# A move that a contract reported in two standards counted twice

**Found by** a model, while it built [items](../items.md). No release had it.

**How it showed.** A contract mints one item, and emits both `Transfer` and `TransferSingle`. Holdings said 2, and a replay agreed.

**Cause.** Each event was read by itself. We had left it, thinking that rollups would need the transaction. They do not: a segment's reader has it, and
can drop the second report before any posting is made.

**Fix.** `corvid::echo` pairs the two reports within a transaction. The index, scans, movements and the replay all call it.

| Option | Against it |
|---|---|
| Count only one standard for a contract that has used both | Some contracts report each move in the standard of the function that was called. Half of their moves would be lost |
| The larger of the two standards' sums | Wrong for those contracts too, and no list of movements adds up to it |
| Pair equal reports of a transaction by counting them | An item that goes from A to B and back in one standard, and to B again in the other, ends with nobody |
| Do not pair across any move that returns the item to its sender | A scan for B's events does not see a move from C to A, so it would disagree with the index |
| **Do not pair across a move back between the same two** | A round through a third address, within one transaction and in mixed standards, looks like an echo |

The `Transfer` is the one dropped, since only the other has an amount. It keeps its posting for the token as a whole, which the rule `non_fungible` reads.

**Tests.** `a_move_that_is_reported_in_two_standards_counts_once` and `a_move_that_is_reported_in_two_standards_is_replayed_once`. Both failed before the fix.
