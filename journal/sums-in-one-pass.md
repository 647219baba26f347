# Funds' sums in one pass, and one rule for waiting

## The problem

At 100M events, all funds' holdings came 4 to 13 s after W, against 0.6 s in 0.6.0, and their CPU was much of the loss in [the main number](index-by-account.md#the-first-whole-figures).
At 11B events [none came at all](where-the-time-goes.md): about 390 jobs sought every member's wallets in each of over 1,000 runs, while the questions' scans kept the cores from the runs and the merges.

The cause was the same in both. A seek reads and hashes two leaves of a run, so a few thousand wallets cost nearly as much as a pass over all of it. Jobs were cut to 8 to 32 MiB,
and each made such a pass. Cutting by block did not help, since a backfill's first runs each have scattered blocks.

## Method

`harness backfill --profile benchmarks/profiles/million-contracts.toml --events 30000000 --seed 501` and `harness onboarding --events 30000000 --seed 8103 --rate 100` ran under `perf`,
with three nodes on **8 cores of a busy machine**. Each figure is of one run, and every answer was checked. Equal runs differed by a fifth in total CPU and by more in time.
The last build also has other changes to the index. Nothing here was measured at 100M events on 32 cores, or between machines.

## Who should write funds' postings

| Option | Judgement |
|---|---|
| Sealing, as in 0.6.0 | [Measured earlier](fund-sums.md#should-sealing-still-write-funds-postings) at 121 to 165 ns an event, with the emitters' lists. Sums are there at W. But each segment has a piece for each fund, so every posting is merged and sent once or twice more |
| The building of a first run | Not built. It finds the legs for nearly nothing, but its blocks are scattered, so it has as many pieces as sealing |
| Many small jobs on the index | About 370 ns an event in the background threads, of which the audit is about 20 |
| Large jobs on the first runs, all through a backfill | Not kept. On 70 workers, any job's blocks lie in 70 runs or more, and one node cannot hold their funds' legs. On paper that is four or five passes, and a merge of 40 pieces for each fund afterwards |
| **Large jobs on few runs** | Chosen. About 225 ns an event in the same threads. Each posting is written once, and imports need this way in any case |

**So on this short chain the index still costs more than sealing did**, by about 100 ns an event. It was kept because between machines a byte that is sent costs most, and because sealing would be a second mechanism.
That is a judgement: sealing was not built again and run beside it.

| Backfill | a65e654a | 10b739db |
|---|---|---|
| CPU-s of the background threads | 11.1 | 6.8 |
| Of those, hashing the runs' pages | 1.3 | 0.5 |
| Reading the trees back | 0.8 | 0.5 |
| Seconds from W to all holdings | 4.7 | 5.4 and 8.7 |

One pass gained 3.7 CPU-s by itself, and asking for tokens' addresses ahead in the read-back 0.2. **The time after W did not fall.** In the run of 5.4 s it went like this:

| Seconds | Step |
|---|---|
| 1.0 | Sorting the last runs, which had nearly all of this chain |
| 2.0 | Writing their copies to a disk that others used |
| 1.3 | The job's reading, on only two or three cores, since its sample grows in four rounds |
| 0.7 | Making and storing the files |
| 0.4 | All answers |

A wrong guess: that 256 wallets are sample enough. With that sample the runs were read 2.7 times and not 1.4. Most likely two busy wallets made the job seem so large that it divided itself. The sample now grows to 16 MiB.

## Waiting

Runs and sums now share the rule in `accounts/src/read/patience.rs`. `holdings-index/src/waiting.rs` only says what counts as long, and `is_being_summed` goes by the same measure.

- The earlier rule summed directly after 5 s. On a long chain that is just when the jobs need the cores. Now a long sum is refused for as long as anything is coming.
- Counting only the members that lack sums would let the last 63 be summed directly, and those are the busiest. So a large import stays a crowd.
- A scan was planned before its question waited, and planning probes every run of the locator. For vast holes the wait now comes first.
- A long scan or a shared sum still outlives its askers. It now begins only if nothing is coming, or for a single import.

The jobs keep their own translation of legs. The direct one has lost its mode for jobs, which only a test used, and the tests still compare the two.

## Imports

| Onboarding | a65e654a | 10b739db |
|---|---|---|
| Ordinary imports: median, worst | 97 ms, 1.9 s | 58 ms, 1.2 s |
| The giant of 40,000 wallets | 12.3 s | 5.3 s |
| CPU-s of large answers | 33 | 12.5 |
| Other funds' p99 | 166 ms | 185 ms |

All three targets are still missed on 8 cores. No question failed in either. These changes were measured only together:

- A net balance decoded every leg twice, only to find the events that name two wallets, and then looked each such leg up in a hash set. Those legs are now set aside in the one pass, and sorted.
- Drafts are fetched ahead of their turn, and not sorted again where all have one token.
- A giant held both turns for large windows, one for each family, and an import of over about 1,200 dense wallets needs one. In one run such an import took 8.6 s. Giants now have turns of their own.
- A new decoder version waits for its sums. `period close` still gets `not_ready` until then, on purpose: a period must not pin an earlier version unless it names it.

## What stands in the way

- **A tree costs about 400 ns a leg**, spread evenly over decoding, numbering tokens, sorting, writing and reading back. That is over half of the background threads' time.
- **Whole holdings gave about 490,000 rows per CPU-second**, against a target of a million, and were not changed. At an arbitrary block an answer merges up to 15 nodes of each level. Each posting is rewritten
  with its address, merged by a remote holder, and merged again into rows. Those steps were about half of the samples. Sums of prefixes in place of siblings would spare most of them.
- A fund of a million wallets has not been run. It waits for its jobs, which all workers share.
