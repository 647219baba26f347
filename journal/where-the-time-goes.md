# Where the time goes at 11B events

## The questions

One machine has 60 GB of disk and no links, so it holds under half a billion events. It cannot answer these:

1. *With the index by account, how many events a second does a held core certify at 11B events, with the brief's faults, and where does the rest of its time go?*
2. *Does a wallet still cost one read at that size?* That is the target's 2,000 questions a second, imports, and a new fund of a million wallets.
3. *What do clients see when a zone is lost at that load, when the rest restart without it, and after every disk is lost?*

A rented machine has 23 GB of free disk whatever its cores, so disks decide the smallest cluster. Two copies of about 70 bytes an event, on disks that are at most 80% full, and room for merges, need 96 nodes.
The bucket also keeps replaced runs for ten minutes, which makes about 120 bytes an event and 78 machines. [The script](../benchmarks/machines/README.md) was rehearsed with 15 processes, and then on the fewest machines that have one of each role.

## The machines

| | Machines | Cores | Counted |
|---|---|---|---|
| Workers, stores and query nodes, in three zones | 96 | 288 | Yes |
| Ledger members | 6 | 12 | Yes |
| MinIO | 79 | 80 | Yes |
| Corvid, and the client | 19 | 80 | No |

They are virtual AMD EPYCs, at least 2 ms apart, whose speeds differ. Their traffic runs through tunnels on their own cores. The chain is `benchmarks/profiles/full-size.toml` with seed 270110.
Its oracle and checkpoints took 95 CPU-minutes, or 520 ns an event, where a prototype had taken 277. That includes a fund of a million wallets, and a busy machine.

In each backfill six nodes are paused for 20 s, a fork of 30 blocks is forced, an event is withheld, the leader is killed and a node's machine is destroyed. Each machine samples its `/proc` every 2 s, and the stages of a range come from the nodes' logs.

## The limit

An event has to be fetched (60 bytes), and sent to one other store and to the bucket (66 bytes each, by the target for its size). The first run measured what a byte costs on these machines: 3.9 ns of tunnel at each end on a node, and 10.6 ns in all on a machine of the bucket.

| For one event | ns |
|---|---|
| Sealing, both indexes and copies, at the floors that a study estimated | 370 |
| The nodes' tunnels: 60 + 132 + 66 bytes | 1,010 |
| The bucket: 66 bytes | 700 |
| **All** | **2,080** |

On 380 cores that is **60 s, or 480,000 events a second for each core**, if the cores were shared out ideally and the hosts took nothing. Four fifths of it is moving bytes, so between these machines a byte saved is worth more than any hashing.

## The first run: it never finished

This was a65e654a, with the even deal of index shards (8d040073), in an incremental release build. W covered history after 275 s. **At 780 s no fund had been answered, and we gave up.** By the backlog's fall it needed another 15 minutes.
No answer was wrong, since none was given. The withheld event was listed after 3.6 s. The cluster was held for 19 minutes, which is 140 core-hours.

| Phase | Half of the nodes had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Fetching, sealing and storing ranges | 258 s | 264 s | 273 s | Single writes of copies that took up to 66 s. The three last nodes were no slower than the rest, and lost 10 to 15% to their hosts as most did |
| Writing first runs | About 320 s | About 375 s | 530 s | These are shares of the events that had no run at W. They waited for cores, behind questions' scans |
| Merging and funds' sums | Never | | | See below |

| Until 90% of the nodes had stored their ranges | Nodes | Members | Bucket |
|---|---|---|---|
| Computing: LedgerProof or MinIO, with their system calls | 37% | 27% | 25% |
| Sending and receiving: tunnels and their kernel threads | 34% | 26% | 23% |
| Taken by the host | 13% | 10% | 7% |
| Idle | 15% | 38% | 43% |
| Waiting for the disk | Under 0.3% | 1% | 1% |

The nodes' idle time is mostly the first 20 s, in which the contract dictionary grows, and the faults. Of their 37%, fetching and sealing took 8.4, writing copies 7.2, building runs 4.4, merging 3.2, the ledger 2.8 and the shared async threads 10.9.

| A range's stage | Median | Slowest 1% | Share of the ranges' time |
|---|---|---|---|
| Asking for a lease | 39 ms | 0.4 s | 1% |
| Fetching and sealing | 2.8 s | 10.8 s | 40% |
| Writing copies | 4.0 s | 17.2 s | 57% |
| Committing | 41 ms | 0.9 s | 1% |

**So the machines were busy, and with bytes.** A node sent 314 bytes an event, where 132 would do:

| | Bytes an event |
|---|---|
| To the bucket. First runs are fat, so an event took 83 bytes | 89 |
| To other stores. Both copies of a run's shard left its writer | 127 |
| The emitters' facts of every run, read by each of 102 nodes | 66 |
| Merges' inputs, and copies that were moved | 32 |

The last three rows are worked out from the members' traffic and the files' sizes.

**After W it was a collapse.** There were over a thousand runs in each family, and three things then fed one another:

1. The 760 closing questions found holes, and scanned them through the locator's thousand runs. Those scans outlive their questions, and starved the runs that would have ended them.
2. The jobs for funds' sums sought every wallet in every run. A node received 100,000 TCP segments a second, and spent 24% of its time in async threads, 39% in tunnels and 1% in merging.
3. Stores that were 80% full evicted shards, so the bucket sent 369 GB for those seeks.

Even a wallet with no events got `not_ready`, because every node was still reading the emitters of every run. None of this had shown on one machine, where 100M events make a dozen runs and a call costs no tunnel.
At W, 3.4B events had no run. We first guessed that legs had been dropped, and then that this is just what 96 nodes hold in memory. Reading the code gave a third cause: each write went to the heavier family, so the other starved.

When 15 of the 18 sources were then destroyed, W stalled for 10 to 25 s at a time, probably because the tip kept asking silent ones.

## The second run: it answers, and still does not finish

Between the runs, first runs came to stay with their writers, merges were bounded, sums began to wait for the merges, questions stopped scanning vast holes, and the emitters were stored once. The build was 77238ad1 with the changes up to dfed86f0 that concern serving,
again incremental. It lacked 10b739db, and the locator still had transfers' parties. There were 14 sources. The cluster was held for 23 minutes, which is 172 core-hours.

**W covered history after 273 s, and wallets and nearly all funds were answered by 610 s. But the sums of the busiest funds never ended, so the main job has no time.** At 880 s, when we emptied the disks, 134 of their jobs were left.
Had the clock stopped at 591 s, when the first wave of sums ended, a core would have made 49,000 events a second. That is ten times the limit, and a third of the target. No answer of the question loads was wrong. The closing answers were never judged, since that waits for the last.
The withheld event was listed after 8.7 s, which also misses its target. An event took 78 bytes once merged, and 80 with the sums.

| Phase | Half of the nodes had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Fetching, sealing and storing ranges | 235 s | 251 s | 272 s | Single writes of copies, of up to 100 s |
| First runs, and the first merges | 351 s | 367 s | 389 s | About 30 nodes had taken no range since a machine was destroyed, though they were 25 to 70% idle. They probably had no room, because a write of a run was stuck. The cause was not found |
| The other merges | 423 s | About 440 s | 497 s | More work: one node had the last five shards, at the same time, and lost a quarter of its time to its host. They are probably the zero address's, of 1 GB each |
| Funds' sums, first wave | About 577 s | About 590 s | About 600 s | The second wave had begun |
| The busiest funds' sums | Never | | | Waiting for others: all read from the same three stores |

| Machines | Computing | Tunnels | Taken by the host | Idle | Waiting for the disk |
|---|---|---|---|---|---|
| Nodes, until 90% had stored their ranges | 33% | 23% | 14% | 30% | 0.6% |
| The bucket, until then | 26% | 26% | 13% | 34% | 0.7% |
| Nodes, from then until 896 s | 19% | 14% | 11% | 56% | 0.5% |

| A range's stage | Median | Slowest 1% | Share of the ranges' time |
|---|---|---|---|
| Asking for a lease | 24 ms | 8.6 s | 3% |
| Fetching and sealing | 3.2 s | 8.6 s | 51% |
| Writing copies | 1.7 s | 22.9 s | 45% |
| Committing | 25 ms | 0.14 s | 1% |

Until W a node now sent 180 bytes an event, in place of 314, and its async threads fell from 10.9% to 3.8%. **But W came no sooner, because the machines had gone from busy to waiting.** They stored 53M events a second until a third of them stood still, and hardly fewer afterwards.
So something that they share set the pace, perhaps the slowest machines of the bucket, of which the busiest was 72% busy. That was not measured. After W the phases ran one after another, each with a tail in which over 90 nodes were idle.

**Stores ran out of memory.** The second wave was 146 jobs, each for some blocks of the few funds with the hottest wallets. The three stores that have those wallets' shards grew from 5 to 12 GB. One process died, and two nodes were then counted as down for over a minute. The cause, by reading only: `seek_all` in `accounts/src/read/runs.rs`
bounds how many seeks run at once, but not the replies that it has collected. A job's 32 MiB bound is on its worker, and nothing adds those up on the holder.

### Questions

`harness mixed` asked 2,000 questions a second from second 712, while those jobs ran, and left out the three swollen stores. Funds were asked for their whole holdings without items. First pages could not be learnt, since that needs every fund. So the busiest wallets were only the sample's.

| Question | Typical | Slowest 1% | Of the typical one | Unanswered |
|---|---|---|---|---|
| A fund | 32 ms | 0.4 s | 2 computing, 10 confirming the view, 7 for the query log, 7 to and from the client | 4 of 15,855 |
| Another wallet | 47 ms | 1.5 s | 4 computing, 17 for one round of its holders, 10 for the view, 7 for the log, 7 for the client | 1 of 15,905 |
| A transaction | 55 ms | 1.2 s | 7 computing, 9 for holders, 8 for the view, 7 for the log | None of 3,948 |
| 100 movements | 171 ms | 7.9 s | 13 computing, 118 for holders | 4 of 1,941 |

The limit for a wallet is four round trips of 2 ms and 2 ms of computing. It does take one round of reads at this size, but each round takes 7 to 17 ms. The slowest 1% spent over 90% of their time waiting for a holder, probably a swollen one. Lag was at most 0.18 s.

### A zone lost, a restart and a restore

The same load then went to the other two zones. One zone was cut off in second 21, and its nodes were killed in second 38. All others were killed in second 58, and started 4 s later.

| Seconds | Median | p99 | Unanswered | Worst lag |
|---|---|---|---|---|
| 0 to 20, healthy | 26 to 50 ms | 0.4 to 1.1 s | 1 of 41,000 | 0.11 s |
| 21 to 25, cut off | Up to 0.74 s | Up to 8.3 s | 0.2% | 0.58 s |
| 26 to 41 | 62 to 174 ms | 1.9 to 8.8 s | 0.3% | 0.36 s |
| 42 to 57 | 62 to 86 ms | Over 10 s | 2% | 0.09 s |
| 58 to 90, the restart | | | 83% | 28 s |

So a lost zone costs 0.2 to 2% of the answers, where 0.5.0 lost 24 to 76%. Some were refusals of nodes that were short of memory, and the last row's worst seconds include questions that the kill cut short. `status` had said that the stores were too small to lose a zone, by 228 GiB.
After the restart W moved again in 28 s. The nodes long reached no leader, and the client ran out of its 20,000 sockets, so the time until every kind was served is not known. It was over 20 s.

Every disk was then emptied and every source stopped. `restore --accept-missing-blocks` took 34 s, of which 25 are its roll call. Within 41 s of the nodes' start the old W was back and 20 users had been added. Our time limit then ended the load before it had printed, so no answer after the restore was judged.
Imports, and the fund of a million wallets, were not run.

### What stood in the way

These are in the order of the seconds that each cost. The logs later showed other causes for [the second and third](backfill-stragglers.md), and for [the fifth](silent-peers.md).

1. **A hot wallet's sums come from one place.** They must be read in order, by few jobs at a time, within a bound on each holder's memory. Or a fund could keep such a wallet apart, as it does a shared one, and use the index's saved sums.
2. **Phases wait for one another's tails,** for about 320 s after W. The zero address should be merged in pieces, and sums should begin with the runs that are done.
3. **A stuck write stops a worker.** A third of the nodes stood still, and single writes took 100 s. A slow write should go elsewhere.
4. **Bytes.** The bucket takes 128 bytes an event and the nodes send over 300 in all, against the limit's 66 and 132, since every leg is stored twice.
5. **A restart under load finds no leader** for about 25 s, as in 0.5.0.

No larger run can tell more until the first three are fixed.

## The third run: it finishes, at a third of the target

The first three of those were worked on with scaled-down runs on one machine. That cannot show whether they are gone among a hundred stores, with wallets a hundred times as busy. So the same chain is run on the same machines, with 18 more for the bucket, whose slowest had set the pace:

1. *Does the main job now end, with every fund right, and how many events a second does a core then make?*
2. *What do the steps that never ran cost?* Those are first pages, the busiest wallets, imports, a fund of a million wallets, and answers after a restore.
3. *Do a lost zone and a restart still cost answers?*

The build was ea97fd22, again incremental, on 398 counted cores that were at least 3 ms apart. The cluster was held for 33 minutes, which is 250 core-hours.

**The main job ended after 572 s, which is 48,300 events a second for each core, against 150,000.** All 1,201 funds' holdings were right, and so were the count of all events and the sum of all transfers.
W covered history after 240 s, and the withheld event was listed after 2.9 s. An event took 79 bytes. No node had more than 8.9 GB of memory.

| Seconds | What the cluster did | Nodes at work |
|---|---|---|
| 0 to 240 | Ranges, first runs and most merges. Half of the nodes had stored their last range at 228 s, and 90% at 234 s | All |
| 240 to 290 | The last first runs, and the merges that were under way | 95, falling to 5 |
| 290 to 320 | One node's last six shards, and the runs that two others owed | 1 to 3 |
| 320 to 340 | The last large merge | About 40 |
| 340 to 452 | Two segments and nine shards, which had fallen to those two nodes | 1 to 3 |
| 452 to 517 | Funds' sums, the busiest funds' too | 95, falling to 5 |
| 517 to 545 | The last job of sums | 1 |
| 545 to 572 | The closing answers, and the last copies | |

**So for 170 of the 572 s, three nodes at most had work.** One of the two slow nodes had logged since the second minute that the leader "did not confirm in time". It received up to 160 MB/s while it committed little.
We suspect its mirror of the ledger, and did not find the cause. Other workers now [stand in for such a node](backfill-stragglers.md#the-third-run), which has not run between machines.
The killed leader may be connected with it. It was back in second 80, but heard nothing of the new term until it got a snapshot in second 226, and was listed as a node that exits soon after each start. The logs of the first two runs show no snapshot for it at all.

| Machines | Computing | Tunnels | Taken by the host | Idle |
|---|---|---|---|---|
| Nodes, until 90% had stored their ranges | 37% | 29% | 13% | 21% |
| The bucket, until then | 26% | 24% | 11% | 37% |
| Nodes, from then until 541 s | 20% | 15% | 9% | 56% |

| A range's stage | Median | Slowest 1% | Worst |
|---|---|---|---|
| Asking for a lease | 28 ms | 8.4 s | 11 s |
| Fetching and sealing | 3.3 s | 9.8 s | 27 s |
| Writing copies | 2.7 s | 15.6 s | 31 s |
| Committing | 30 ms | 8.0 s | 69 s |

No worker stood still behind the bucket this time, and the worst write fell from 100 s to 31 s. But calls to the ledger took 8% of the ranges' time, in waits of about 8 s. That is how long a mirror waits for its relay, so the cycle of mirrors was not the only cause of those.

### Questions

The oracle first checked the whole holdings of every fund and of the 16 busiest wallets at two blocks, and learnt their first pages from them. `harness mixed` then asked 2,000 questions a second for 30 s, **at those two blocks only**, beside scans. All 59,947 were answered, and rightly.

| Question | Median | p99 | Of the typical one, in ms |
|---|---|---|---|
| A fund's first page | 36 ms | 348 ms | 4 computing, 10 for two rounds of holders, 9 for the view, 4 for the log, 7 to and from the client |
| Another wallet, the busiest included | 26 ms | 318 ms | 2 computing, 7 for one round, 7 for the view, 4 for the log, 6 for the client |
| A transaction | 27 ms | 295 ms | |
| A statement | 29 ms | 312 ms | |
| 100 movements | 58 ms | 432 ms | 32 for holders |

The slowest 1% were slow in every part at once, the way to the client too. That suggests pauses of whole machines and new connections more than any one queue, but it was not shown. Most of the last ten seconds had a p99 of 120 to 200 ms.

`harness onboarding` then added 300 imports, an ABI and a fund of a million wallets. **We ended it after 280 s, which lost its figures for the imports, and the giant's answer was never judged.** By the cluster's status and logs:

- The ABI took about 175 s to take over, and the giant's sums began only when the runs that it had disturbed were whole again.
- Its three jobs then read for 129 s, and all ended within 40 ms of each other. So they had waited for one thing, which we did not find.
- Its first page was answered about 290 s after the import, against 60 s.

### A zone lost, a restart and a restore

The same load went to two zones. The third was cut off in seconds 15 to 19, and its processes were killed in second 36. The others were killed in second 58, and started about 4 s later.

| Seconds | Median | p99 | Unanswered | Worst lag |
|---|---|---|---|---|
| 0 to 16, healthy | 29 to 81 ms | 0.18 to 0.41 s | None | 0.12 s |
| 17 to 50, without the zone | 53 to 297 ms | 0.5 to 3.2 s | **None of about 68,000** | 0.49 s |
| 51 to 56 | 98 to 122 ms | | 54, which the kill probably cut short | 0.24 s |
| 58 to 87, the restart | | | Most | 46 s |

**The restart is no better.** The nodes [had the ledger after 23.5 s](silent-peers.md), and W moved after 28 s. The client again ran out of its 20,000 sockets, a limit that could not be raised, so the time until every kind was served is not known.

Every disk was then emptied and every source stopped. `restore` took 52 s, while the other machines were packing their logs. The first fund was answered 31 s after the nodes' start, at the old W.
**But the cluster was not serving well three minutes later.** Beside the requests for all funds' whole holdings, which had not ended, 186 of 1,006 questions at 100 a second took over 10 s. The others were right. The stores were still fetching 45,000 files from the bucket.

## Why 30B and 100B were not run

A longer run was to show whether costs stay flat, once 11B met its targets. It meets only those for lag, for the withheld event and for answers without a zone. A run of 30B would take about 430 machines and 400 core-hours, and would mostly time the same tails again.
An oracle for 30B events was made in case, in 255 CPU-minutes. That is 510 ns an event, as at 11B.

## What stands in the way

1. **Tails.** With every core at work throughout, the nodes' and the bucket's busy time would fit in about 300 s. Sums wait for the last shard and the last segment, because they would otherwise seek each wallet in too many runs.
2. **Bytes.** Even 300 s is 92,000 events a second for each core. The nodes sent 314 bytes an event and the bucket took 125, against the limit's 132 and 66, since first runs are stored in full and then merged. They would have to go straight to their owners, and stay out of the bucket.
3. **Mirrors that fall behind.** That would explain the waits of 8 s and the two slow nodes. It needs a trace of one mirror's relays, which the logs lack.
4. **The refill after a restore competes with questions** for a bucket that both need.

## The fourth run

The mirrors, the order of merges, the copies of first runs and the restart were changed since, on local processes. Loopback has no tunnels and a dozen nodes have no long tail, so these need the machines again, with a new seed:

1. *How many events a second does a held core make now, and for how long do under half of the nodes have work?*
2. *Does any node stay behind the ledger, and are the waits of 8 s gone?*
3. *What do the steps cost whose figures were lost or never taken?* Those are questions at random blocks, the imports, the million-wallet fund's answer, a zone that loses its power, and the time until every kind of question is served after a restart and after a restore.

The script's new steps were first rehearsed on the fewest machines that have three zones.

In that run the search for wallets below zero became the whole tail. A fix moves part of that cost to questions, and no local chain has wallets that are busy enough to show either side. So the backfill and the questions alone are repeated:

4. *Does the main job end with that fix, and what do the busiest funds' questions pay for it?*

Both runs had seed 280110, a release build, and 374 counted cores, since 73 machines now suffice for the bucket. The clusters were held for 24 and 15 minutes, which is 175 and 110 core-hours, and the rehearsal took 6.

**With the fix, the main job ended after 346 s, which is 85,100 events a second for each core. That is 1.76 times the third run's, and misses the 100,000 that was asked for.** [The limit](lone-runs.md#the-limit-anew) on these cores is 78 s.
All funds' holdings were right, and so were the count of all events and the sum of all transfers. Each column is one run, on another draw of machines.

| | Third run | Fourth, 48c0a99a | Repeated, 4180d62b |
|---|---|---|---|
| W covered history | 240 s | 175 s | 208 s |
| The last large merge ended | 452 s | About 210 s | About 245 s |
| Funds' sums ended | 545 s | 514 s | 313 s |
| Every fund's holdings had come back | 566 s | 476 s | 341 s |
| Nothing was owed | 572 s | Never | 346 s |
| Under half of the nodes had work, against a target of 10% | At least 30% | About 45% of 514 s | 18% |
| Bytes an event: sent by nodes; taken by the bucket | 314; 125 | 274; 88, until 389 s | 232; 86 |
| The withheld event was listed, against 5 s | 2.9 s | 5.1 s | 9.8 s |
| The most memory on a node | 8.9 GB | 7.6 GB | 7.2 GB |

Nothing changed on the way to W between the last two columns that should cost time. Fetching and sealing a range took 2.3 s in one and 3.7 s in the other, and the sources were slower too, so we put those 33 s down to the machines.
On the first draw the repeated run would then have made about 94,000. We did not trace why the withheld event was listed later. A range's fetch takes up to 11 s in its slowest 1%, and the event is listed only after it.

### Where the 346 s went

| Seconds | What the cluster did | Nodes at work |
|---|---|---|
| 0 to 208 | Ranges, first runs and most merges. Half of the nodes had stored their last range at 202 s, and 90% at 207 s | All |
| 208 to 245 | The last first runs and merges. The locator's ended at 231 s on half of the nodes, and at 236 s on 90% | 95, falling to 14 |
| 249 to 304 | Funds' sums, in two waves. Half of the nodes had ended at 298 s, and 90% at 302 s | 80 to 95 |
| 304 to 313 | The last jobs of sums | 6, falling to 1 |
| 313 to 346 | The closing answers, presumably the whole holdings of the few busiest funds. They took 21 s in the third run | None had a lease |

| Machines | Computing | Tunnels | Taken by the host | Idle |
|---|---|---|---|---|
| Nodes, until 90% had stored their ranges | 41% | 30% | 11% | 17% |
| The bucket, until then | 29% | 28% | 10% | 31% |
| Nodes, from then until 313 s | 27% | 20% | 5% | 46% |

| A range's stage | Median | Slowest 1% | Worst |
|---|---|---|---|
| Asking for a lease | 23 ms | 0.33 s | 2.1 s |
| Fetching and sealing | 3.7 s | 10.9 s | 28 s |
| Writing copies | 2.4 s | 14.2 s | 26 s |
| Committing | 25 ms | 0.24 s | 21 s |

**The ledger's stalls are gone.** Calls to it took 1% of the ranges' time, in place of 8%, and the worst commit is about as long as the pause of 20 s. In neither backfill did `status` name a node that stayed behind, and the killed leader was back within seconds.

No change was timed by itself between machines. By the phases, the ledger's fixes and the order of merges together cut the time from W to the last merge from 212 s to 37. Lone runs account for the fewer bytes.

**The waves of sums did not begin before W,** where [the model](backfill-phases.md) had 28% of them done by then. The first job that was logged began at 248 s, for the first 39 million blocks. So that prefix was not in few enough runs until the merges had all but ended. We did not find which shard it waited for.

### What went wrong in the first of the two

- [The search for wallets below zero](bugs/suspects-look-back-through-hot-wallets.md) took up to 138 s for a job of history, and 24 to 73 s for each job of the tip. So the cluster never fell idle.
- [One machine lost 60% of its CPU to its host, and kept the last jobs of sums](bugs/slow-node-keeps-its-sums.md) from about 330 s until 514 s, while the others sent it copies to even out the disks.

### Questions

`harness mixed` asked 2,000 questions a second beside scans, and every answer was judged. Wallets were asked about at any of 512 blocks. First pages of funds and of the busiest wallets can be judged only at the two blocks at which they were learnt. So a second load asked for funds' whole holdings without items, at any of the 512.

| Median and p99, in ms | 48c0a99a | 4180d62b |
|---|---|---|
| A fund's first page | 30; 356 | 22; 220 |
| Another wallet | 30; 385 | 21; 238 |
| 100 movements | 56; 679 | 34; 231 |
| A transaction | 30; 417 | 20; 193 |
| Unanswered | None of 59,417 | None of 59,664 |
| In the second load: a fund's whole holdings | 32; 298 | 20; 127 |
| There, those of funds with 10 to 100 million changes: the median | 2.3 s, of 66 | 5.0 s, of 5 |
| There, those of the funds with more | 3.8 s, of 3 | Over 10 s, of 1 |

Half of the slowest 1%'s time in the repeated run was on the way to and from the client, and its worst second was the first, in which connections are opened. The last two rows are what the fix costs. The first pages of six large funds at five other blocks took 44 to 271 ms with a new connection each, and were not judged.

The rest ran only on 48c0a99a.

| | Third run | Fourth | Target |
|---|---|---|---|
| 300 imports beside the next row: the median and the worst, until answerable | Lost | 1.4 s; 16 s | 1 s each |
| A fund of a million wallets, beside a new ABI | About 290 s, not judged | 99.5 s, and right | 60 s |
| A zone is cut off and loses its power: unanswered, until the restart | None | None of about 70,000 | None |
| The worst second's p99 meanwhile | 3.2 s | 1.7 s | 0.5 s |
| The worst lag meanwhile | 0.49 s | 0.11 s | 0.5 s |
| The other zones restart under that load: every kind is answered again | Over 28 s | **9.5 s** | 20 s |
| The last refusal after that start | Not known | 21.6 s | |
| The zone comes back: each of its nodes is ready | Not run | 5 to 9 s | |
| Every disk is lost: `restore`; the old W from the nodes' start | 52 s; 31 s | 46 s; under 13 s | 60 s in all |
| Unanswered in the next 90 s, at 100 a second | 18%, three minutes later | **48%** | |

Only the members' folders were on the disks that lose unsynced writes, since those are too small for a store. So for the stores the loss of power was a kill.
The client still ran out of sockets in the restart, for about 4,500 of its 17,014 failed questions, although it now keeps at most 12,000 open. A question that ends leaves its connection in the pool, or still being opened.
`restore` had an overlap that was [later taken back](restore-at-size.md#the-command), so it is about 6 s slower again.

### What still stands in the way

1. **Sums come after the merges,** and cost 68 s. With the waves beside the backfill, as they were meant to be, most of that would go.
2. **The closing answers** take 28 s, in which nearly every node is idle. One node reads each busy fund's millions of rows.
3. **Bytes.** Until W the nodes were 17% idle, and tunnels took 30% of their cores. They sent 232 bytes an event, where 193 would do.
4. **A slow node keeps its job,** so one bad machine can add three minutes.
5. **After a restore the refill still starves questions.** Its giving way was not enough, though the run lacked its last tuning.
