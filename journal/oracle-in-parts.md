# An oracle for 100 billion events

**The problem.** The run at 100 billion events was given up for want of an oracle. A study measured 247 ns an event for the checkpoints and 423 more for a brief oracle, in two passes. That oracle had once
stalled on 26 threads. Every transfer of a fund's wallet took that fund's lock, and the largest fund has a tenth of them, so the locks are the likely cause. That is not confirmed.

| Option | Result |
|---|---|
| Parts on several machines, saved as files | Not built. The headers must be linked in order, so parts would hold 24 GB of them at 150M blocks, and one machine is quick enough |
| A part for each thread, with the checkpoints' own pass handing over its blocks | Chosen |
| The study's Bloom filter and flat table of wallets, with prefetching | Not built. It reached 277 ns in all. A plain hash table keeps the oracle easy to trust |

A part has totals by mark, changes or fingerprints by owner, and the legs of the sampled wallets. Parts add up by sums and by joining lists, which are sorted at the end. So the full oracle and the one from JSON-RPC
use the same code. Marks' hashes are filled in afterwards, since a block's hash is known only once all before it are linked.

**Checks.** One thread on a prepared folder and seven on an empty one give equal oracles and equal checkpoint files, in both details. One amount that is wrong by 1 changes the answers of its fund, its wallet and the
total from its mark on, and none before. It has judged benchmarks of 3 million events. At 11B events it took 520 ns an event on a busy machine.

**The busiest wallets, and first pages.** A hot account has over a billion legs in such a history, so a brief oracle adds it up as it does a fund. But fingerprints do not know the order of assets.

| Option | Judgement |
|---|---|
| Keep exact changes of each owner's lowest tokens, by mark | Not built. A part would hold tens of millions, and items that net out could leave too few rows |
| Take the first page from a whole answer whose fingerprint is right | Chosen. It costs the oracle nothing, and is as sure as the fingerprint. But it needs every fund to be answerable first, which [the run at 11B](where-the-time-goes.md) never reached. It has run at 30M events |

The busiest wallets' statements and movements are still not judged in a long history.
