# Invented blocks could fill a replay's memory

**Found by** reasoning about what a replay keeps.

**Cause.** A replay reads upward, and only the last block shows that the others are the chain's. Until then an endpoint could make up blocks that send the wallets ever new tokens, each of which takes a sum.

| Option | |
|---|---|
| Limit the sums | A large true report could not be replayed |
| Always read the headers first | Half as many calls again on Ethereum, for every replay |
| **Read them first once there are a million sums** | |

**Fix.** From then on each block must match its header's hash (`evidence/src/replay.rs`). Only one byte of each hash is kept, under a random key, which stops an invented branch within a block or two. The verdict still rests on whole hashes.

**What remains.** Each core may hold one reply of 256 MiB and its sums.

**Cost.** A very large replay reads the headers twice, and keeps a byte for each block.

**Test.** `large_sums_are_kept_only_of_blocks_whose_headers_lead_to_the_certified_one`, which fails without the fix.
