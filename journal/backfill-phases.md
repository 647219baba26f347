# Merges and sums beside a backfill

## The problem

In [the third run at 11B events](where-the-time-goes.md#the-third-run-it-finishes-at-a-third-of-the-target), W covered history after 240 s, and nothing was owed only after 572 s. About 170 s of that were stalls of two nodes.
The rest was phases that waited for one another: the last merges, one node's last six shards, and then all of the funds' sums.

## How often a leg is moved

We had expected to find legs that were merged twice. **There were none.** The zero address's cap of 1 GiB makes each merge final at about a billion events, and a model of the old rule merges each leg 1.00 times.

| A leg of a first run that stays with its writer | Sent | Stored |
|---|---|---|
| Its first run | To the bucket | On its writer, and in the bucket |
| Its merge | To the store that will have it, and from there to the bucket | There, and in the bucket |

That is three sends and four stores, by reading. First runs with a single copy take one of each away, and no schedule can take more. So this entry is about order, and saves no bytes.

## The model

`holdings-index/src/sums/plan/model.rs` runs the real ledger, the real choice of merges and of their shards' writers, and the real plan and division of sums. It has 96 workers of three cores and 22,016 segments, and takes 5 s for each seed.
Only the family of balances is in it. It has no faults, no bucket and no memory, and any free worker takes a job of sums.

| Cost | Core-seconds | At least | From |
|---|---|---|---|
| A range of 500,000 events | 1.6 | 3 s | Set so that W comes at about 235 s |
| A first run, for each segment | 0.15 | 1 s, and 0.1 s each | A guess |
| A shard, for each GB | 30 | 1 s, and 30 s each | The tunnels' 4 ns at each end, and the merge below |
| A job of sums, for each GB | 120 | 1 s, and 120 s each | A guess from the third run's 65 s |
| A job that divides itself | 3 | 5 s | A guess |

Each row takes one more thing away, so a gain is what a change adds to those below it. The figures are for three seeds of the workers' speeds. **They are the model's, and not measurements.**

| | Seconds in all | After the last range | With under half at work | Summed by the last range | Runs left | Runs that a question at any block seeks |
|---|---|---|---|---|---|---|
| **All changes** | 272 to 275 | 35 to 36 | 7 to 12 | 27 to 28% | 13 | 6.9 to 7.0 |
| Without the smaller last merges | 279 to 285 | 43 to 47 | 12 to 23 | 26 to 27% | 12 to 13 | 6.8 to 6.9 |
| And the smallest runs first, as before | 292 to 296 | 55 to 59 | 34 to 35 | 25 to 26% | 11 to 13 | 7.3 to 7.4 |
| And no waves, one thread for an account, and coarse shards | 310 to 311 | 80 to 81 | 53 to 56 | None | 12 to 13 | 7.3 |

## The changes

| Change | Why |
|---|---|
| Runs that need several merges go by their first blocks | The smallest went first, so the largest of each round were left over until the end, and no stretch of history was ever all merged. The tip's go along once there are 128, or they would pile up |
| Half a merge begins once it has as much as is still to come | A full one that begins just before W ends 30 s after it, since one node writes the zero address's shard. It leaves one more run at most |
| A wave of sums takes the longest stretch that large runs cover | The old rule wanted the first blocks in four runs, which never held |
| A worker leases no shard and no long job that would wait for its memory | By reading, a worker took six shards at once, and the zero address's then ran alone. The other five were kept from idle nodes. That fits "one node's last six shards", but was not shown |
| An outsize shard begins at once, and passes to another worker each second that it waits | Two could fall to one node |
| A large merge has eight shards at least for each range of keys | With fewer, only the 32 ranges' owners wrote them. That fits the "about 40" nodes of the last merge. In a first version of the model it gained nothing, since the zero address's shard takes longer |
| All threads share a busy account's lanes, and their read-back | See below |
| With 16 workers or more, the locator's merges yield to nothing | [A wait of 70 s](bugs/locator-yielded-to-the-tip.md) |

### Lanes

One account of 7 million legs among 20,000 skewed tokens was merged from 35 runs into 108 MB, in a debug build on a busy machine. The bytes were the same either way.

| | Seconds, three times | Peak memory of the whole test |
|---|---|---|
| One thread | 2.49, 2.48, 2.47 | 534 MiB |
| Three | 1.50, 1.39, 1.21 | 564 MiB |

So a GiB took 25 s of one thread alone. Each lane is written apart and then copied, a quarter of the account at a time. That stays within the three times that a shard reserves.

### On local processes

Twelve nodes ran `harness backfill` on the dense profile at 24M events, with runs, merges and waves at about a hundredth of their size. It was a debug build on 8 cores of a machine with a load of 58 to 79, once each, with seed 9702. Every answer was right.

| | W | Nothing owed | CPU-s | Waves before W |
|---|---|---|---|---|
| With the changes | 44.6 s | 58.2 s | 393 | Two, with 48% of the events |
| With order, last merges, waves, fine shards and lanes switched off | 41.7 s | 53.4 s | 356 | None |

**So it shows that the mechanism works, and shows no gain.** Twelve processes on 8 cores are never idle, so there is no tail to fill, and the shards were twice as many and under 1 MB each. One pair on that machine cannot tell a cost from noise.

## What failed, and what was not built

- **Smaller first runs.** With half the size the model had summed 35 to 51% by the last range, and ended no sooner. With a third it ended about 13 s later. The nodes are busy until W, so earlier sums only make W later.
- **A smaller last merge at any time.** It then began just after the last range, and left a few stragglers' runs unmerged. A window of one to three times what is to come was jumped over in one seed of three, since all workers write their last runs together.
- **Finer jobs for the last wave.** Their files would be smaller, so the busiest funds would have twice the pieces.
- **Sums from a merge's finished shards,** without its last. Nothing has then shown that they add up to the inputs.
- **Merges of more than 1 GiB of one account,** which would leave fewer runs. A worker of three cores has no memory for that.

## Why the waves came late

In [the fourth run](where-the-time-goes.md#the-fourth-run) the first wave began 40 s after W. What follows is from the model, from reading and from one figure, and not from its logs.

That wave had the first 39 million blocks. By the profile's density those are a third of the events, and were stored by about second 70. So blocks of the first 70 s were in the very last merges, although merges take the oldest runs first.
They must have got their runs at about second 185. That is when [the feed finds a run that its writer lost](bugs/lost-first-run-holds-up-the-waves.md), and the leader was killed at second 70, about when every worker writes its first run.

The model now has a *rough* backfill. Six workers are paused, a machine is destroyed with its lone runs and the legs in its memory, and runs are written after 60 s. A tenth of the jobs wait twice as long, and a hundredth four times.
Sums cost 190 core-seconds for each GB, going by the fourth run's CPU, and 10 µs for each seek. Its W comes at about 250 s, where the real one came at 208.

**We first blamed stragglers, and were wrong.** With the pause, the destroyed machine and slow jobs, the first wave still began 70 s before W. One lost first run repeats the fault.

| The rule for a wave | That run is made up for at | Summed by the last range | Seconds in all | Runs that a question seeks |
|---|---|---|---|---|
| Only large runs | Second 180 | None | 303 to 311 | 8.4 |
| **Only large runs** | **Second 80** | 20 to 42% | 300 to 307 | 7.5 to 7.7 |
| A quarter may be in first runs | Second 180 | 37 to 40% | 304 to 310 | 8.4 |
| The same | Second 80 | 40 to 48% | 305 to 311 | 7.6 |

Each row has five seeds, and its waves took only the first blocks that lacked sums. The real rule also takes a later stretch, which gave one seed of three 15% in the first row.
**So the model gains only about 5 s from the fix.** Its workers are busy until the end, and its late wave still begins 10 to 25 s before W.
The real nodes were idle for 17% of the time before W and for 46% after it, so the gain there may be larger. By the real phases it is 35 s at most, since the last wave waits for the last merges in any case.

We built three looser rules for waves, and kept none.

- **Waves that take first runs along,** as in the last two rows. They end no sooner. Without faults they ended up to 9 s later, since they take cores from the last merges.
- **Up to half in first runs.** That sometimes made a fifth wave. The larger funds then had eight pieces in a row, and 3 to 4 GB of sums were written again.
- **A last wave straight from the first runs,** 5 s after W. A job over 200 runs is divided by block, which again leaves long rows of pieces. The tail grew from 51 s to as much as 130, with a guess for what joining them costs.

The model now fails if any sums are written twice.

## What it costs

A fund has a piece for each wave, so four or five where it had one, and a question reads the top of each. That was not timed, and no chain under 2^28 events has a wave.
A large backfill may leave one more run of balances. A question at an earlier block seeks fewer, since runs now follow the chain.

## What stands in the way

1. By estimate a block is merged 80 to 110 s after it was stored, so nearly three quarters of the sums are still built after the last range. In the model that work alone takes 15 s of all cores.
2. The zero address's shard is still fetched, merged and uploaded by one node. Its lanes would have to be files of their own.
3. Each wave begins with one job that surveys all wallets, while the other workers wait.
