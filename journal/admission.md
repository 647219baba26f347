# Sharing a node among users

## The problem

0f316cb had three first-come queues for SQL and none for anything else. At ten times its capacity it gave 47% of that capacity in right
answers, refused after 4 s with a message about the ledger, and changed its leader. One analyst could stop everyone with four idle
cursors, four abandoned regular expressions, 900 windows, fifty large answers or a few thousand idle sockets.

## What a question costs

A fund's holdings take from a millisecond to seconds, and the request does not say which. These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A fixed number of turns | A node at 600 a second needs about 90 while one store is paused and calls wait 150 ms for a hedge. Ninety questions of a CPU-second each take 22 s on four cores, and every client has left by then. |
| A price list by path | It is wrong for giants, cold caches and stalls, and has to follow every change to the index. |
| Turns only while the CPU is busy | Most of the work is on other nodes. |
| **Turns in proportion to those that ended lately** | |

By Little's law, running as many as end in half a second keeps each to about half a second, whatever they cost and wherever the time goes.
The same count bounds the queue. It is kept for each user and for all: with only the total, one user's cheap questions would buy turns for
another's costly ones. Funds, wallets and reports are counted apart for the same reason. Giants and small funds of one user are not.

The turn is taken after the body and the confirmed view. Taken before, slow uploads would hold turns, and an election would look like load.
Refusal comes first of all, from the node's own view, and writes no query log: that would be two appends and a call for each refusal.

A free turn going to whoever holds the fewest does nothing while all turns are held for ten minutes. So a user below an equal share may
go past the total, up to twice it. A task on another node carries its user's name, and is queued and charged there in the same way.

## Measurements

**These are weak.** They are of unoptimised builds, with three nodes on four cores of a machine whose load average was over 100, on 1M events,
in 14 s phases, once each. The two wallet paths also differ, since the locator came in between.

| `harness overload` | 0f316cb | With turns |
|---|---|---|
| Wallets at ten times the capacity: right answers against the capacity | 19% | 63% |
| Their median refusal | 4,523 ms | 84 ms |
| Questions with no reply within 10 s | 582 | 94 |
| Funds: right answers against the capacity | 6% | 18% |
| Their median refusal; no reply | 4,497 ms; 19,192 | 363 ms; 0 |
| Signing in while another user opens 1,500 PostgreSQL connections | Refused | Answered |
| Peak memory beside fifty unread answers of 218 MB | Not run again | 2.47 GiB |

The aim of 90% is not shown. For funds the harness itself could not keep up: it offered 5,965 a second of 23,560, and so read its answers
seconds late. There is also a ceiling: nine refusals come with each answer, so 90% needs a refusal to cost under 1.2% of an answer.

The wallets showed a wrong guess. A queue could always hold 64, which at three answers a second is longer than its 8 s of patience. So answers
took 9 s, and those at the back were refused late. It is 16 now, which was not measured again. The first 2 s of a flood still count as
a burst, and that part is still refused late.

One more run was of a release build that still had the 64, with three nodes on one core of the same busy machine, in 20 s phases.

| | Capacity | Offered | Right | Median refusal | No reply |
|---|---|---|---|---|---|
| Wallets | 53/s | 533/s | 67/s | 19 ms | 0 |
| Small funds | 2,725/s | 32,890/s | 103/s | 1,144 ms | 251,284 |

Costly questions keep their capacity; more than 100% is noise. **Very cheap ones still collapse.** One core cannot even refuse 33,000 a
second, and an open-loop client opens a connection for each reply that is late. It was not profiled. The likely cause is that accepting and
refusing share a runtime with admitted work, whose every step then waits behind thousands of connections. The next thing to try is
connections on threads of a lower priority, with admitted handlers moved to the node's own.

## Work that does not yield

Dropping a task stops it at its next `await`, and planning or a regular expression has none. Each task now has a scope within its
starter's, which DataFusion's own tasks inherit through its tracing hook. Kernels check it at each match, and the planner between its rules.
The time limit and revocation are watched from another task than the one that computes. `~` now uses our kernel, since DataFusion's cannot be
stopped within a batch.

Three things failed first:

- The kernel handed its thread's other tasks over after 10 ms, looking at the clock between rows. One row took minutes, and another user's
  scan got no answer in 60 s. It now hands them over before every batch.
- Windows were counted in the plan. With 900 the time goes into making that plan: no refusal came in 60 s. They are now counted in the syntax too.
- A guard such as `a AND CASE a WHEN false THEN false ELSE b END` copies `a`, so nesting to the left doubled it at each level. One side must
  stand twice, because `a` may be NULL, but it can be the smaller one. The size is then at most about n^1.6, and linear for a chain.

A single pass of the planner, and a single search of one value, still cannot be stopped. They keep their user's turn until they end.

## Memory

DataFusion's pool became one user's account in a budget that plans, bodies and unread answers are charged to as well. The total is a quarter
more than one user may have, rather than one user having three quarters of the old pool, so that no query that ran before is refused.

A finished answer is charged whether or not there is room, since the query log already has it as answered. No further question begins until
the account is within its limit. The charges for plans, idle cursors and streams are estimates, and what holdings build while they run is
bounded only by their turns. Spooling JSON to disk would have needed no charge, but a node with a full disk could then give no large answer.

## Hedges

Reads of a copy, calls to holders and the query log's appends now share `store::Hedges`, whose wait grows with the hedges under way. That
rule alone would diverge around two stalled nodes: each hedge lasts until the next begins, which lengthens every wait. So only a call's first
wait grows. Writes keep their own loop, which picks stores anew from each view. A scan's task is never run twice at once.
