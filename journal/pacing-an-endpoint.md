# Pacing an endpoint whose limit is unknown

**Problem.** Behind a plain limit on the rate, [the cluster used under a third of it](bugs/refusals-waste-most-of-the-rate.md). Two earlier fixes had tuned constants until their own script passed.
The aim was that 80% of what an endpoint allows becomes useful calls, whatever it counts, over whatever period, in whatever words, and however many nodes share it.

## The matrix came first

`ethereum-rpc/src/dispatch/tests.rs` runs the real controller against 288 limits on a paused clock, in about 8 s. It has fixed windows, sliding windows and token buckets, for a second or a minute.
They count calls, whole batches or requests, with `Retry-After` or with no sign of a limit. Each has two quotas, two latencies, and one node or five. Only answers that a caller keeps count as useful.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| Slow down by a factor at each refusal, and speed up at each answer, as before | No pair of factors suits both periods. A minute's quota refuses hundreds of calls in a row, and a second's a few |
| No pace at all: burst, and probe until it answers again | It uses the allowance, but under a minute's quota the tip is blind for most of each minute |
| Send a fixed multiple of what is answered | It needs the period to average over. A multiple that survives chance failures also has half of its requests refused |
| **Measure the rate between two lulls, and grow from there on the same scale of time** | Chosen. A lull's own length tells the scale, so no constant depends on the period |

## What went wrong on the way

| Guess | What showed | Change |
|---|---|---|
| 70 s of patience outlasts a minute's quota | With several nodes, the others take the next quota too, and callers dropped their answers | Three minutes, and ten for backfill at its only endpoint |
| A control after every sixth refusal is cheap | Of two requests a second, only 47 to 78% were useful, and batches fell to one call | Controls are rare until one is answered, and must be answered in a row |
| A smaller batch that is answered shows a limit on the size | Under contention it is luck | Batches never fall below a size that was answered, unless controls show it |
| The last cycle gives the rate | One stray answer cut a minute's lull in two, and 17% was used | It also measures over the whole period, and one request holds up the next for 5 s at most |
| The matrix is enough | It passed while the real cluster used 43%. Its callers never rest, but a new owner of the tip had only polled, and was held to that pace | A period also ends when its calls have gone |
| Each caller can find out alone that a method is refused | Eight callers shared one try a second, and took 12 s | An answered control makes every caller send one |
| A poll for every 40 calls is cheap | Where five requests a second were allowed, polls took 54% of them, since each is a request and idle nodes are soon unpaced | Polls slow down with the number of recent lulls. They took 24%, and 2,048 blocks took 38 s in place of 67 |

A queue with a lock was never tried, since a reply may be put aside with its batches unpolled, and those would keep the lock. Waiters only stagger their tries.

## Result

| The limit counts | For each | No sign of a limit | With `Retry-After` |
|---|---|---|---|
| Calls | Second | 95 to 100% | 82 to 100%, but **51 to 90%** in a sliding window |
| Calls | Minute | 94 to 100% | 100% |
| Requests | Second | 85 to 100% | 83 to 100%, but **68 to 97%** in a sliding window |
| Requests | Minute | 93 to 100% | 99 to 100% |
| Calls, and it refuses a batch whole | Second | **68 to 100%** | **26 to 99%** |
| The same | Minute | 83 to 100% | 85 to 100% |

Where requests count, one has 63 of a possible 64 calls in the median case, and 25 in the worst. A node has one request a second refused in the median case, and 26 in the worst.

On three real nodes behind 60 calls a second, every second's allowance was used, and W came after 38 and 42 s. It had not come in 90 s. Once the tip committed its blocks sooner, it took 46 s, and 8% of the receipts were repeats where 19 and 29% had been.
Behind 100 calls a second, a backfill of 4,096 blocks took 89 s, and 92% of the allowance went to blocks and receipts that were needed. Each figure is of one run on a busy machine.

## What is still missed

27 of the 288 are under 80%. All count by the second, and are of two kinds.

- **A batch is refused whole, and a second's quota holds only one or two.** Smaller batches would fill it. But from outside it looks like a limit on requests beside one on their size, where smaller batches lose up to ten times.
  An experiment could tell a lone node which it is. Among several, the one that shrinks its batches takes requests from the others, and so each would conclude that it helps.
- **A sliding window asks for a whole second's pause at each refusal.** Only ignoring `Retry-After` would recover that.

**The whole cluster misses the aim under a small quota for each minute.** At 300 calls a minute, 83% of the answered calls were useful in a run of 130 s, but only 54% in one of 250 s, and W had passed 256 of 384 blocks.
A fresh node spends the first quota at once, and then gets nothing for most of a minute. The likely cause is that the ledger takes that for a holder that stands still, and gives its range to another, which begins it again.
A simulation shows such moves (`known_issue_ranges_change_hands_while_a_minutes_quota_is_spent`). The real run was not traced. A fix needs heartbeats that tell waiting for a quota from hanging, without letting one node's spent endpoint keep a range from a node that has another.

The matrix has no limit that counts refused calls against a later period, none for one method alone, and none that weighs methods differently.
