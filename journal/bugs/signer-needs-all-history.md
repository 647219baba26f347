# W never started if the signer's node had pruned history

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** The cluster's endpoint was whole, and the signer's own node lacked the blocks below 256. Block 639 was signed, and there was no W.

**Cause.** Each window needs its own checkpoint, and the signer put each to its endpoints' vote.

| Option | |
|---|---|
| Give the signer a second list of endpoints, for history | The default would still stall |
| Ask for headers by `eth_getHeaderByNumber` | It is no standard method, and a node need not keep them |
| Certify old blocks under a later checkpoint | A certificate would carry millions of headers |
| **The cluster brings the headers, and the signer checks their hashes** | |

**Fix.** A worker that is refused an old checkpoint posts headers, from the newest checkpoint down (`signer/lineage.rs`). The signer hashes each itself, so it signs only ancestors of a block that its quorum has finalized,
whoever brings them. While one worker brings headers, the others are told to wait.

**Cost.** With such a signer every header is read once more, one batch after another, before W starts. By arithmetic that is ten hours on mainnet at 0.1 s a batch, and some 50 MB in the signer.
A signer that restarts during the backfill needs them again.

**Tests.** `old_blocks_are_signed_although_the_signers_endpoint_has_pruned_them`, which fails without the fix, and `headers_that_are_brought_count_only_if_they_lead_from_the_finalized_block`.
