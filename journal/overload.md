# Overload on one machine

[At 11 billion events](full-size.md), 24 to 78% of questions got no answer after a backfill, with a zone lost, and after a restart or a restore. A cluster should answer what it can, refuse the rest promptly, and keep W moving.
We repeated those cases in small, and found three causes. W now keeps moving, and most refusals are prompt. **Some questions still wait too long.**

## The test

Six nodes in three zones, MinIO, the chain and the client shared four cores. History had 8M events, and each node could keep 80 MiB of it. A checkpoint came every 3.2 s. From the loss of the zone on, the bucket gave 4 MB a second in all.
100 users asked about funds (40%), wallets (40%) and single transactions, without waiting for replies. Each phase lasted 20 s. A question counts as silent if it had no reply in 15 s.
Both builds were debug builds, and each ran once. The answers' rows were not checked.

| Phase, and questions a second | Answered: before; after | Refused | Silent | Median refusal of a wallet, s | W stood at most, s |
|---|---|---|---|---|---|
| Just after the backfill, 100 | 32%; 49% | 23%; 32% | 45%; 19% | 8.6; 0.02 | 5.6; 7.6 |
| A flood, 500 | 7%; 16% | 63%; 78% | 30%; 6% | 0.09; 0.04 | 8.4; 3.4 |
| A zone lost, 100 | 3%; 47% | 93%; 29% | 4%; 25% | 4.0; under 0.01 | Throughout; 4.0 |
| The others restarted, 100 | 25%; 53% | 53%; 28% | 21%; 19% | 4.0; under 0.01 | 23; 4.3 |
| Then 1 | 8 of 20; 16 | None | 12; 4 | | Throughout; 3.7 |
| After a restore, 100 | None; 2% | 40%; 55% | 59%; 43% | 8.1; 5.0 | 33; 5.3 |

The first two rows are weak. They are bound by the cores, and the machine had more other work during the first run. The second build also had some unrelated fixes.
The other rows are bound by the link, and one more run on each side, with other settings or an earlier form of the fix, showed the same for W.

With a zone lost, more questions are silent than before. They used to be refused, with nearly all others, because the ledger was unavailable. Now they wait for the bucket.

## The causes

1. [Reads crowded the record off the bucket's link](bugs/reads-crowd-out-the-record.md). That stopped W and all answers.
2. [A late look-up began again as a wide query](bugs/late-look-ups-began-again.md).
3. [Costly questions of many users were refused late](bugs/crowds-were-refused-late.md).

## Fewer turns for a crowd

We then let [turns that end late narrow the crowd's share](bugs/crowds-were-refused-late.md), and lost a zone for 90 s at 100 questions a second. Each debug build ran once, and the machine was busier during the run before.

| | Answered: before; after | Silent | Silent in the last 30 s |
|---|---|---|---|
| Funds | 45%; 83% | 20%; 7% | 19%; none |
| Wallets | 1.5%; 0.5% | 26%; 5% | 24%; 1% |
| Transactions, in SQL | 48%; 62% | 43%; 37% | 43%; 40% |

SQL hardly gained. Its prompt look-ups widen the share as fast as its late ones narrow it. Narrowing faster would refuse the prompt ones too, since nothing tells them apart on arrival.

## What remains

A question that has a turn waits for its reads for as long as the bucket replies. That is the likely cause of the silence that is left, though we traced no question: [a small node gives 32 turns of each kind](bugs/crowds-were-refused-late.md), and only one
or two wallets a second were answered in time. When the load fell, funds and transactions were prompt again at once. Wallets were not, and the link stayed full, presumably with the stores' refill. We did not wait for its end.

After a restore, a sum over all history took 212 s before and 194 s after, in those other runs. With a release build and 20M events it had failed after 32 s with "the archive is slow", and that run was not repeated.

## A false alarm

Background work once seemed not to end within 120 s of a load. That check also wanted idle cores, and is meant for a slow tip. This chain makes 20 blocks a second. In a repeat, the index's backlog was gone 12 s after the load, and stayed so.

## What one machine cannot show

- The link is one proxy that serves its connections in turn. A real bucket may share itself otherwise. The least windows also add up: 60 nodes still have 720 reads under way.
- At 11 billion events W kept moving while the zone was lost, so the first cause was not the whole story there. A bucket that is too small for the reads stays too small.
- The locator's merge and the lists of emitters take seconds here, and minutes there. Neither was changed.
- We did not try a restart of 46 nodes, a bucket that stops under load, hundreds of imports at once, or tens of thousands of requests a second. This client could barely send 500.
