# The first seconds after a backfill, and a giant's jobs

Both were studied on a machine whose load was 60 to 120, with debug builds. **Neither target is met.**

## Holdings just after W

The target is a p99 of 250 ms at 300 questions a second, over the 15 s after W covers 30M events. `harness queries --url ... --timeline 15` asked three nodes on 8 cores, with the dense profile and seed 7503. No answer was wrong.

We guessed that questions wait for the stored sums, since any fund of over 256 seeks does while many lack them. So a second run let every fund be summed directly.

| One run each | Median in second 0 | In second 1 | In second 2 | Worst | Refused as too many |
|---|---|---|---|---|---|
| As it is | 1.87 s | 1.23 s | 0.65 s | 3.9 s | 86 of 4,583 |
| No fund waits for its sums | 1.58 s | 0.85 s | 0.04 s | 2.9 s | 16 of 4,563 |

From second 4 on, the first run's p99 was under 20 ms. The guess was mostly wrong, and the change was not kept.
In the second run, `status` gave all 30M events as unindexed at W, and none 3 s later. That figure is of the family that lacks most. The undecoded events are too few to fill a run, so theirs are written only at the end, and every question about holdings needs them.
Even one second of that is 7% of the questions. The target needs the last run to be listed within about 0.4 s of W, or legs to be read from their writers' memory.

The p99 of a large fund's whole holdings against 0.6.0 was not measured again.

## A fund of a million wallets

In [the third large run](where-the-time-goes.md), three jobs read for 129 s and ended together. Its logs are gone, so these are from reading the code:

- The three were probably one for each family, and so shared nothing but the stores. A job's call is never raced while its holder shows signs of life, for up to 300 s. So one starved store would hold up all three. They ended at about the time when the load was stopped.
  A scan that takes 10 s is now logged with its node. Racing such calls was not tried, since it doubles the work just when all holders are busy.
- Such a fund has about 5 GB of legs, and so some 15 parts by block. All read the same wallets in the same order of shards, twelve 64ths at a time. So they moved together over a fifth of the stores.
  Each part now begins with a shard of its own. Three nodes cannot show the gain.
