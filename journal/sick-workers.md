# Workers that are up and get nothing done

A node that died lost its jobs in 5 s. One that hung, failed or crawled kept them: [a hung disk](bugs/hung-first-worker-plans-nothing.md), [a cut from the bucket](bugs/cut-node-holds-up-new-abis.md) and
[a starved machine](bugs/slow-node-keeps-its-sums.md) each stalled the whole cluster. Each kind of job had its own rule for standing in, and all of those covered only a job that nobody had begun. [The manual](../docs/internals/jobs.md) has today's rules.

## A job that is held too long

| Option | Why not, or why |
|---|---|
| The holder reports progress, and the leader revokes a lease that makes none | A job computes or waits for memory for tens of seconds with nothing to report. And the starved machine did make progress |
| A time limit that doubles with each holder, as for ranges | A sound job of 100 s would be thrown away four times |
| A second attempt beside the first, as in MapReduce | Chosen. A wrong suspicion costs idle CPU and some reads, and seldom any time |

A lease used to exclude all others, and a rewrite relies on that: its segments must not change between its check and its commit. So a commit ends its rival's lease in the same step. Whoever commits has then had no rival's commit since its grant.
A race is a new command, which names the lease that it is to run beside. Old logs replay unchanged, and of 94 idle nodes that ask at once only one is granted.

Three things bound the cost. A job has two attempts at most. A holder's time follows what such jobs have lately taken others. And only two holders, or an eighth of all, are raced at once, because the first wave of a large backfill has no such
times yet, and all its jobs would otherwise be doubled after 5 s. A third attempt replaces the first and not the second. The other way round, a hung first holder would have each sound successor thrown away.

## Which node is the sick one

A race alone leaves each new job to wait 5 s for the same node. A node that rested after any failure would make one bad job rest every node in turn. So the evidence is that *another node has done* what this one had held or failed at.
The node then takes a lease on `Rest`. A flag in its health would have needed a new stored format, and a path through the leader. A lease is in every view already, and ends with its process.

## Planners

We did not elect a planner, since the elected one could hang too. Plans are safe to submit twice, so the others only look, each less often than the one before it.

## What went wrong on the way

- The shared rule first sent an outsize shard to other stand-ins than the old one had. The model of a large backfill then had a tail of 47.5 s in place of 36, for its first seed. We kept the old order, but that shows how much of the tail is the luck of who is asked first.
- A stand-in forgot its failures between its turns, so a merge that panicked everywhere was named only by its owner, and its back-off began anew at each turn.

## What is not covered

A lease on a job is still kept by heartbeats. It only keeps nobody else from the job any more.

Uploads, repairs, probes of gaps and the move of the old query log use the shared rule of turns with lines of their own, and their leases exclude nobody. A first run is not raced, since its legs are in its writer's memory. After a backfill, an idle worker reads its segments after 10 s. During one they wait for minutes, as a sound writer's may.
