# What the index by account costs a backfill

## The problem

With the index, a backfill certified 0.64 times 0.6.0's events per CPU-second on the dense profile, and 0.40 times on `million-contracts`. The target is 0.9.
Between machines [the run at 11B events never finished](where-the-time-goes.md). The two had different causes, so this entry has two parts.

## On one machine

`perf record` of `harness backfill` on the dense profile at 30M events, at a65e654a, on 8 virtual cores of a busy 2.1 GHz Xeon with no cycle counter:

| Threads | ns an event | Of which |
|---|---|---|
| Fetching and sealing | 740 | About 180 take transfers from pages and collect their legs |
| Building runs | 230 | Reading back 77, sorting and writing 75, lanes and sums 45 |
| Copies | 170 | BLAKE3 38, copies in memory 32, AES 31, the kernel 46 |
| Closing answers and [funds' sums](fund-sums.md) | 250 | |
| The ledger; the locator; the rest | 87; 34; 30 | |

**We had expected page faults, and they were 24 ns.** The index was bound by instructions and by branches on an entry's kind. A transfer took about 330 instructions to encode, and an entry about 220 to read back.

| `account_costs`, 14M dense events, ns an event | Before | After, twice |
|---|---|---|
| Sealing, which also takes the transfers from a page | 436 | 407, 432 |
| Collecting | 112 | 100, 104 |
| Building and reading back | 186 | 129, 139 |
| Merging two runs | 160 | 126, 137 |

Other threads shared the cores, so differences under a tenth mean little. The changes went in together, and each one's gain is read from its functions in the profile.

| Change | Before | After |
|---|---|---|
| A leg's fingerprint is a product. Reading back takes an account's factor once, and an entry's three legs from a table with no branch | 77 | 50 |
| One loop for each account, where there were four. Records are sorted where they lie, and a shard is written once, at an aligned address | 67 | 42 |
| Saved sums go by a 64-bit key, and a row is written in one window | 38 | 32 |
| An event's entries share one draft of their body | 58 | 49 |
| A page's dictionaries are kept as they are, and an event's form is found once | 40 | 28 |

- **Wrong guess: that a loop with no branch would take 80 instructions.** It takes 135, of which a third are bounds checks and spills. We had hoped to halve the index's cost, and took off a quarter.
- The compiler turned the last loop of reading back into gathers and 64-bit vector products, which took 3.5 ns where plain code takes about 2.
- A copy of a body that had just been written waited 4 ns for the stores to end. Encoding sixteen transfers before copying any gained nothing that we could measure.
- **Encrypting once was not built.** The second copy's cipher and hash are about 30 ns here. Saving them needs bulk bytes outside TLS and a store that trusts the archive's tags.

## Between machines

There a byte that is sent costs about 9 ns, and a first run has 30 of them for each event.

| How legs reach a merged run | Times sent | Judgement |
|---|---|---|
| Each first run goes to two owners and the bucket, and an owner of the inputs merges. The result goes to its own two owners and the bucket | 6 | As it was. Each write also waited for the slowest of 64 stores |
| To one owner and the bucket | 4 or 5 | Only 32 nodes would merge, and each write would still wait for 32 |
| **It stays on its writer, beside the bucket. An owner of the result fetches it** | 4 | Chosen. The ledger already takes one store beside a bucket |
| It stays on its writer alone | 3 | It breaks the rule that one copy never suffices for a commit |

That gain comes from fewer copies: such a run has two where it had three. It is used only while many more runs will follow, so a small backfill is stored as before.

Three faults of scheduling were found by reading the code, after the run had shown 3.4B events without a run:

- A node wrote one run at a time, and always of its heavier family. While balances were behind, the other family was never written.
- A segment is read again by its first holder, which need not be the worker that has its legs in memory. The ledger then refuses that worker's whole run for the overlap.
  The holder now waits for longer than a worker may keep legs. Recording the sealer in the ledger would be exact, and was not done.
- Merges took a third of a core for as long as any node had a range, so one straggler kept all others idle.

The allocator gave back each block of 32 MiB at once, and all memory after 10 s, which is less than a run takes to fill. Fresh pages were 6.5% of a node's machine.
It now keeps blocks of up to 256 MiB for 30 s. [An earlier try](sealing-in-short-loops.md#memory-that-is-touched-once) had cost 30% more memory at the peak.

### The zero address

Every mint and burn is one of its legs, so it has about a byte for each event, and an account lies in one shard. Merging 256 runs of the full chain would have needed 10 GB of one node's memory.
No run had shown it, since on one machine that shard has 100 MB, and the run at 11B never got that far.

| Option | Judgement |
|---|---|
| **Merge only as many runs as keep that shard under 1 GiB, and let any worker write and keep it** | Chosen. It leaves a run for each billion events |
| Stream the shard through the disk | One thread would still take minutes, and two stores would hold 100 GB of it at full size |
| Cut a busy account by its lanes into several shards | The right one at 100B events. It changes the format and every reader |

## Against 0.6.0

`harness backfill` at 100M events on 32 idle EPYC cores with one disk, in turn, for the seeds 9302 to 9304. This is 51bc7d27, which also has the new jobs for funds' sums, and still has transfers' parties in the locator.
Every answer was right. **Both targets are missed, and the dense profile has not moved.**

| | 0.6.0 | 51bc7d27 | Ratio of medians | At 5b27cc19 |
|---|---|---|---|---|
| Dense, thousand events per CPU-second | 1,076, 1,065, 1,045 | 683, 692, 749 | 0.65 | 0.64 |
| `million-contracts` | 1,089, 1,046, 986 | 566, 644, 672 | 0.62 | 0.40 |
| Bytes an event: dense; `million-contracts` | 44; 51 | 69; 85 | | |
| Seconds from W to all holdings, dense | 0.6, 1.5, 0.6 | 18, 16, 15 | | 4 |
| Peak memory of all nodes, GiB | 4.5 to 4.8 | 14 to 16 | | |

The gain with a million contracts is probably the sums' for the most part. **Larger runs were not timed by themselves, and look like a loss here.** With 384 MiB a core a node holds all its legs until W, and then writes them
to the one disk while questions wait. The whole run is no longer than before, but it touches three times 0.6.0's memory. That machine was not profiled, so about 450 ns of the difference are measured only in sum.

## What stands in the way

The next step is to profile that run, and to time it with runs of 128 MiB a core. If those win, only [interim runs](../docs/internals/accounts.md#writing) should be larger.

1. **At 100B events a wallet would be sought in about 100 runs**, until busy accounts are cut by lanes.
2. The profile is flat. After the change no function of the index has over 30 ns, and sealing's largest is the content hash, with 55. Reading back in vectors, from columns, might save 25 ns, and needs another format.
3. `million-contracts` cannot reach 72 bytes an event while keys are whole addresses. Its addresses, amounts and tokens alone take 18, and events and the locator about 52.
