# The independent check before 0.7.0: the index by account

A model that had not written the code read the index by account, funds' sums and the cache of plans, and then tried to get a wrong answer from the unchanged programs. **It got none.**
It checked about 19,500 answers of 8e9c52ce. Another 13,100 came after the changes to replies, jobs and merges, and 12,200 of those after ea97fd22. A list of pages counts as one answer.

## The promises

- Holdings, statements and movements have each transfer exactly once, whether runs, saved sums, funds' sums or scans give them. A question that cannot have that is refused.
- Pages fit together on any node, and their warnings add up.
- SQL that filters by a party gives the rows that a scan would.
- A cached plan gives what a new plan would, for any user, bound and decoder version.

## The oracle

It is a Python program that reads the chain's logs over JSON-RPC, and follows the manual's rules. It checks rows and their order, running balances, marks and the counts of warnings. For a provisional answer it follows that
answer's own branch. Only the list of undecoded events comes from the cluster, by a query that names no party. When the oracle was made to forget one transfer of a busy wallet, 28 comparisons in 156 answers failed.

Most chains had 600,000 simulated events and 120,000 crafted ones. Those had every form of transfer, amounts up to 2^256 − 1, transfers to self, the zero address, addresses below 2^128, and tokens at the borders of ranges.
Funds had from 1 to 28,000 rows, with wallets that join, leave and return. Bounds were drawn from anywhere, and often beside a multiple of 64 blocks, where segments and runs end.

## What was tried

In all but the last row, an admin kept changing funds while the questions ran, and in most also tokens' rules, ABIs and periods. Earlier versions were asked about too.

| Scenario | Also after the changes |
|---|---|
| Nodes are killed and paused, all at once too, while the tip forks | Yes |
| Runs and sums lose every copy, the archive's too | Yes |
| An upgrade from 0.6.0 is killed three times | Yes |
| After an upgrade the workers stay down but for moments, so scans and partial runs answer | Yes |
| A restore; a dispute and its restore | No |
| The chain signs another history with other transfers, up to 3,000 blocks deep, and that one stands | Yes |
| 12 million events on ten nodes. The source stops for a minute, and nodes are killed during the merges | Yes |
| Ten funds of over 13,000 rows at once, whose sums are divided by block | Yes |
| Busy wallets are in dozens of small funds | Yes |
| Two wallets have over 32 MB of legs each | Yes |
| One block has over 10,000 movements of a fund | No |
| Echoes, on anvil | Yes |
| 55 look-ups against the same text with an alias, which is planned anew, for three users over HTTP and psql | Yes |

The only mismatch was the oracle's. It took a token's ERC-721 events out of `nft_transfers` when an ABI contradicted that token's ERC-20 layout.

## What was not tried

- Interim runs, wallets that are kept apart and withheld slices were reached by meeting their thresholds. Nothing outside a node shows that they occurred.
- Merges of 64 shards or more, the bound on a merge's busiest account, and long scans need far larger chains, and were only read. The archive was always a folder.
- At 12 million events the oracle had only the crafted contracts, so the funds there were light.
- Bounds were not aimed at saved sums. They met those only by chance.
- Certificates, reconciliations and CSV exports were not checked. No run was made wrong in a way that passes its hash, so no audit discarded one.
