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
second, and an open-loop client opens a connection for each reply that is late. The next section is about that.

## A flood of cheap questions

These are release builds, with three nodes on one core of an idle virtual machine and the harness on the other seven: 1M events, one run each. The
capacity moved between 2,600 and 5,300 a second from run to run, so only the shares compare. Each row adds to the one above.

| Change | Right answers against the capacity: any number of connections; 4,000 | What the profile showed next |
|---|---|---|
| None | 7% | Over half was the kernel accepting and closing connections |
| Refuse before the router, and accept one connection for each round of the scheduler | 40% | TLS handshakes **between our own nodes** |
| Keep up to 2,048 idle connections to peers, not 32 for each; accept four in a round | 40%, and in another run 23%; 57% | Requests that passed the first check together and were refused after a confirmed read |
| A request counts against its queue from its arrival | 27%; 64% | No hot spot. Every stage ran on cold memory, and each step of admitted work waited behind a thousand sockets |
| Connections on threads of their own at niceness 4, and handlers on the node's | **84%; 87%** | |

I first worked on making a refusal cheap, since nine come with each answer. That was the wrong lever. Its system calls and cache misses are a fifth or
more of a cheap answer, so a node that refuses everything promptly has little left for answers. What helped was to let the kernel's scheduler give admitted work the
core, and refusals what is left. The price shows only past that point: at 41,000 a second on one core most requests got no reply within 10 s,
and any user's new connection waits with them. With wallets, at 650 a second, the median refusal took 2 ms, and the answers were 123% and 149% of the
capacity, since a longer queue shares more reads.

The row with 4,000 connections is a lighter flood than it sounds. Once replies take a second those connections can offer only about the capacity, and the
harness prints that.

The handshakes mattered beyond overload. Calls take one connection each, and a node with over 32 under way to one peer closed the rest after use. A queue
of a quarter of a second was tried too, and dropped: a steady load that is still earning its turns overflowed it, and it gained nothing here.

## A flood's backlog

Offered ten times their capacity in large holdings, five nodes of 0.4.0 answered only 7% of that capacity within 2 s. We had counted answers, and not their age.
With five nodes on one core, `harness overload` showed 101% and 122% of the capacity answered. Yet in the second flood, no question of the last four seconds got an answer.

The cause was the allowance for bursts. In its first 2 s a flood queued up to 2,048 questions on each node, which is 20 s of work. They were served in order, so for the
next 8 s every answer was stale and every new question refused. With many users it never ended: each one's queue emptied now and then, and so earned a new allowance.

| Option | Verdict |
|---|---|
| A smaller allowance | Not built. A question for each of 1,200 funds at once is ordinary, and must be answered. |
| Newest first while the queue stands | Not built. The old ones would wait out their 8 s, and their refusals would be late. |
| Refuse whatever has waited 1 s | Not built. It cuts bursts short, and costly questions wait longer than that as a rule. |
| Tell a flood by its going on when refused, and then drop its backlog | Built |

The queue's room is now also divided among the users who wait, and may be none if there are hundreds. On virtual time, with a capacity of 3,000 answers in 30 s and ten times as many offered:

| Users | Answers within 2 s, before | After | Replies later than 3 s, before | After |
|---|---|---|---|---|
| 1 | 2,292 | 3,037 | 1,684 | 0 |
| 20 | 2,287 | 3,021 | 1,691 | 0 |
| 100 | 434 | 3,005 | 5,296 | 0 |
| 1,000 | 190 | 2,813 | 7,540 | 180 |

On real nodes that was not enough: answers still had a median of 1.5 s and 2.8 s in the two floods. A turn ended when its reply began. But a large reply is made in parts while it is sent, by
the connections' threads, which have the lower priority. So turns came free early, and replies piled up behind them. A reply of over 64 KiB now keeps its turn until it has been sent, for 1 s at most.
The medians fell to 0.7 s and 0.8 s, and 97% and 80% of the capacity was answered within 2 s. Each is one run on a very busy machine, in which the capacity itself moved between 160 and 480 a second.
Small replies give their turn up at once, as before. Otherwise a flood that the node cannot even refuse would stop its answers too.

The first 2 s of a flood are still refused late, at about 2.2 s. Turns also used to look through every user who had ever asked, at each start and end. Now they look only at those who are active.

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
