# An independent check of the promises

**Problem.** The harness judges the core promises: rows, holdings, W and gaps. The manual promises much more: that an
import survives, that a revoked token is dead everywhere, that an answer can be had again, that pages join up. Those had
tests, but written with the code in view, and mostly on a calm cluster. So `checker/` was written from the requirements, the manual
and the binary's replies, without reading the product's source.

## Decisions

**Whole replies in the record, and no digests.** The harness keeps digests so that it can judge billions of events. Here
the chain is small and every field is kept. That found the one bug that lay in a minor field, and a failure shows the row.

**No packages.** It has to run on bare machines, so it has its own PostgreSQL client (simple queries only) and its own
Ed25519 check. It does not verify Merkle proofs: it builds the log from the chain's headers and compares, which also shows
that the root is the chain's. JSON-RPC has no milliseconds and no headers, so those come from the native endpoint, and
are believed only if they hash to JSON-RPC's block hashes.

**An import with no reply may have happened.** Each import has a wallet of its own, so each makes a version. An answer at
version V must match the last acknowledged import at or below V. It may match an unacknowledged one only if some version
since then is unaccounted for.

**A promise that was never put to the test fails the check.** Otherwise a cluster that answers nothing passes.

## What it found

No run gave a wrong amount, a lost import, a leak between analysts, or a W that fell.

| Finding | How |
|---|---|
| The `undecoded` marks of one pinned answer changed within 20 s, after an ABI was added. They were counted with the ABIs of the moment, and the index is rewritten now and then. | `same_answer_again`, first run: 6 of 530 repeats |
| Every page of movements after the first said `"certified": false` | A doctored-record test, which could find no certified second page to doctor |
| `holdings('F')` in SQL panicked when it had to open a new connection to a peer: its runtime had no I/O driver | The nodes' logs, in 2 of 4 runs. The client got an ordinary 503. |
| `holdings('F')` was in the manual and not wired in | `clean_errors` |
| `to_char(time, 'YYYY-MM')` returned its pattern, so a monthly report had one row | About 160 odd queries, by hand |
| `time at time zone 'Asia/Tokyo' < date '...'` cut at UTC's midnight, and the same with a string at Tokyo's | The same |
| `SIMILAR TO 'a%'` matched nothing, `TABLESAMPLE` was ignored, and floats were cut where PostgreSQL rounds | The same |
| Holdings took `token` and `after`, and ignored them. A cursor silently overrode `fund` and `at`. Importing `FUND-0001` beside `fund-0001` made a second fund. | By hand |
| A limit past W that is compared as text is answered | By hand. It stands, and is in the [guarantees](../docs/guarantees.md#where-they-end). |

All but the last were fixed. Four runs on 3, 5, 6 and 7 nodes, at 17467e6, then kept every promise through 142 faults.
The panic was too rare for those to show it gone, so it had a test of its own: kill a node, then ask each other one for a
fund that it has not read yet. That gave 8 panics in 25 questions before the fix, and none after.

These gave right answers or clean refusals: a 64-block history, a chain with no events, 40,000 nearly empty blocks with
two outsized ones, balances below zero and past 256 bits, 3 to 7 nodes, conflicting checkpoints across a restart, and
about 35 malformed files. With every stored file deleted on every node and the source down, questions got 503 or a
cached right answer. Ten seconds after the source returned, the answers were byte for byte the earlier ones.

## Where the checker was wrong

- **Too lenient.** It let any page with a cursor be uncertified, since a provisional walk is. It passed the second bug
  above in every run. Testing the checker found what running it had not.
- **Blind.** A 503 is legal under faults, so it cannot see a panic. `run` now searches the logs.
  `record` against another cluster still cannot.
- **Too strict, three times.** Twice it took provisional `blocks` to end at the answer's block, where the interface says
  that it lists records beyond a hole. Once it read a refused cursor as a refusal of block 0; the cursor's block was above W,
  and was being fetched again.
- **One node "ended by itself"**, of SIGHUP, while paused. The shell that had started the run exited at that moment. A
  stopped `sleep` started in the same way died in the same way.

## Not covered

It cuts no network and no power. It has no ABIs, so it knows which events should be undecoded only among ERC-20 transfers.
Its oracle is plain Python: judging a run on 1.7M events took minutes.

## The repeat on 0.1.0

Every run is of b44f902, on seeds not used before (the long scenarios keep their own), and was made once. None broke a
promise, and no node panicked.

| Run | Faults | Requests |
|---|---|---|
| `checker run`, seeds 8273, 8275 and 8277, on 3, 5 and 7 nodes | 47, 45, 45 | 11,385, 14,119, 13,546 |
| The harness's twelve long scenarios | 299 | 155,845 |
| Seven separate machines with TLS, under both `harness load` and `checker record` | 13 | 11,187 and 11,249 |

The separate machines lost power singly and all at once, and had partitions, a paused leader, three 30-block forks and a
withheld event. Their chain had 653,000 events, and the faults came after its backfill. The harness could not judge the gaps
of that run, so its 38 replies that listed one were read separately: each named only the withheld event.

## After 0.1.0: large clusters

**Problem.** Placement, the holdings index, the wire codec, the query log and much of SQL changed. Keepers exist only from
13 nodes, and no scenario had more than 8. Reading the checker beside the manual, again without the product's source,
showed that it could not have reached much of the new code.

| Blind spot | Now |
|---|---|
| Its 150,000 events never made a wide scan, and 3,200 blocks never gave a fund two keepers | `long-history.toml`: 600,000 events in 1.1M blocks, with two gaps that hold W while the rest is folded |
| Clients wait for each reply, so a paused node soon holds them all | They avoid a node with two requests open |
| Faults began at the first answer. In one run that came with 45% of history certified. | They begin with the cluster, and half aim at the leader or the tip's owner |
| Holdings on an orphaned branch were never judged, since the branch is gone by then | One provisional query subtracts the transfers from `holdings()`, and must return nothing |
| No import was large enough to have the index written anew | Some change 70 funds |
| Nothing judged undecoded counts, CSV exports, limits past W in SQL, a repeated ABI, or the admin's part of the log | Each has a check and a doctored record |

The check of limits failed 53 of 162 times on 681d5ce, which is from before limits in text were refused, and never after.

### Runs

Each was made once, on a shared 32-core machine whose load average was from 16 to 92. The checker grew between them: the
first has none of the additions above, and those from seed 9308 have all.

| Commit | Run | Nodes | Seed | Faults | Requests |
|---|---|---|---|---|---|
| 681d5ce | `checker run` | 14 | 9301 | 54 | 13,676 |
| 681d5ce | `sixteen-nodes.toml` | 16 | 9101 | 40 | 11,241 |
| 5368773 | `checker run` | 16 | 9302 | 57 | 16,850 |
| 5368773 | The same on 1.1M blocks; the first without the gaps | 18, 15, 20 | 9303, 9304, 9307 | 60, 50, 49 | 11,423, 4,065, 10,478 |
| 5368773 | Harness: churn, lost disks and total restarts, during a slow backfill | 24 | 9102 | 79 | 18,894 |
| 5368773 | Harness: separate roles, lying sources, clocks and full disks | 20 | 9103 | 52 | 8,463 |
| 5368773 | Harness, timed: one fault at a time, just before a checkpoint | 14 | 9104 | 14 | 14,963 |
| 5368773 | Checker: one record across an upgrade from 0.1.0, then faults while two nodes drain | 14 | 9306 | 41 | 12,805 |
| 5368773 | Checker: six stores wiped at once. **Failed.** | 14 | 9305 | 47 | 23,509 |
| 38ce5f5 | The 13 long scenarios, with 20,000 added to each seed | 3 to 16 | | 339 | 171,420 |
| 38ce5f5 | `checker run` on 1.1M and on 500,000 blocks | 16, 8 | 9308, 9310 | 46, 38 | 4,382, 7,933 |
| 8505fe1 | `checker run`, and on 500,000 blocks | 24, 8 | 9309, 9310 | 50, 39 | 17,212, 7,532 |
| 2d06311 | Six stores wiped at once, after the fix | 14 | 9305 | 48 | 25,535 |

No answer was wrong, no node panicked, and no limit on lag was passed. The worst lag was 0.76 s when healthy, and 2.19 s
with one node failing.

### What it found

**The query log was silently short.** With six of 14 disks wiped at once, segments and the index came back, but 75 of the
admin's 3,093 judged entries were gone. That loss is beyond the fault model. Hiding it was not: `log` answered 200 with no
sign of it, and `under_replicated` stayed at 2 with no cause given. The log now keeps a note of each lost piece. The repeat
lost 63 entries, listed four such notes, and healed. The checker excuses no lost entry, so this fault is not among its own.

**The certificate page is enough.** A script written from it and from the chain's page accepted seven real files, of every
kind, at the first try. It refused all 641 changes of one field, as `verify` did. The page had six small omissions, such as
what `books_sha256` is a hash of, and now has them.

### What it missed

A review of the code found a wrong answer that every run above had passed: after a long scan for a balance, a statement
over the same span on the same node showed the net change as the inflow (fixed in 27ecfc9). My guess was that random
questions seldom meet on one node and span, so clients now also ask one node about one span in every way, and do so right
after an import. Two more runs on the faulty commit, seeds 9308 and 9310, still passed. The bug also needs an index that
covers only part of the span, which on these chains probably lasts moments. So a clean record says little about a half-built index
or a node's caches, and those rest on the index's own model tests.

## The repeat on 0.2.0

Each run was made once, on a new seed. The first candidate was a96dec9, and 4989d42 followed from the first two findings below
and a fix to the checkpoint watcher.

The separate machines were 15 of four cores, with TLS and three zones, set up from the deployment page. Two more joined under
load, and one voter was removed. Both `harness load` and `checker record` asked throughout, and the chain had a checkpoint every
3.84 s. Each such run had real power loss on single nodes, on the leader and on all at once, also during backfill. Each had
partitions (one-way too), pauses of 20 s, a wiped disk, 30-block forks and withheld events. In the second, the leader's machine was
destroyed and replaced, and power failed again 1 s into a total restart.

| Commit | Run | Nodes | Seed | Faults | Requests |
|---|---|---|---|---|---|
| a96dec9 | Separate machines, 128,000 blocks | 15 to 17 | 41001 | 19 | 28,256 and 18,844 |
| a96dec9 | Separate machines, 520,000 blocks | 15 to 17 | 41002 | 18 | 30,771 and 16,499 |
| a96dec9 | `checker run` | 5, 14 | 41005, 41014 | 49, 50 | 16,187, 18,680 |
| a96dec9 | The 13 long scenarios, with 40,000 added to each seed | 3 to 16 | | 339 | 167,835 |
| 4989d42 | Separate machines, 256,000 blocks | 15 to 17 | 42003 | 18 | 29,426 and 17,294 |
| 4989d42 | `checker run` | 5, 14 | 42005, 42014 | 49, 49 | 16,244, 17,262 |
| 4989d42 | The 13 long scenarios, with 50,000 added. **One failed.** | 3 to 16 | | 339 | 172,105 |

No answer was wrong, and no node panicked. The query log lost none of the judged entries to a power loss. These are the worst
waits, each with its number of cases. The separate machines were about 13% busy, and the scenarios ran at load averages of 1 to 24 on 32 cores.

| Run | Lag, healthy | Lag, one node failing | Serving after a total restart |
|---|---|---|---|
| Separate machines, 41001 | **1.26 s** of 32, over the limit of 1 s | 0.68 s of 30 | 1.49 s of 3 |
| Separate machines, 41002 | 0.62 s of 30 | 0.52 s of 31 | 3.33 s of 4 |
| Separate machines, 42003 | 0.10 s of 39 | 0.90 s of 23 | 1.21 s of 4 |
| Long scenarios, a96dec9 | 0.35 s of 29 | 1.59 s of 283 | 0.71 s of 10 |
| Long scenarios, 4989d42 | 0.04 s of 34 | 1.40 s of 304 | 0.64 s of 10 |

### What it found

**The harness overstated lag.** The 1.26 s fell just after a wiped voter had returned and among several forks, and I suspected
both. The record showed W at that checkpoint within 0.01 s. That reply had stopped the harness's probe, so no query for the block was
sent for 1.24 s. The probe now goes on until a query is answered. The judge and its limits are unchanged.

**`status` said that no node votes**, when asked of a node outside the ledger. It now leaves a member's vote blank there.

**A removed node still answers until it is stopped.** Its answers were right, and its 555 entries stayed in the query log after
it lost power. The deployment page now says so.

**Four running voters were not enough.** `sixteen-nodes.toml`, on seeds 59101 and 59201, broke `ExactGaps`: a withheld event was
never listed. Three lanes had struck voters at once: one was killed, one wiped, and one cut off for 38 s. The killed one came back
and waited, since an emptied member's word counts only when no other is missing. None of 3,344 requests was answered, and the event
was withheld and released within that time. Answers resumed 0.1 s after the partition ended. The consensus page had that rule,
but the guarantees promised a restart with four of five voters, and now name the exception. The scenario is at fault as well: it releases
the event even if no node could be asked for its gaps.

Its first replacement (f5c945b) held the event through any silence. That passed on the same seeds, in the same kind of outage, but a review
showed that it excused a cluster with no node down. Now the hold is extended once, and only if several nodes are struck (95c9581). That
passed too, in a run without the outage. A second review found one leniency left: the struck nodes need not be voters. Only this scenario
can meet it.

### Not covered

These chains had under 700,000 events, so power never failed under heavy writing. Backups, upgrades, key rotation and wrong clocks were
not tried on separate machines.

## Heavy writing, upgrades, restores and clocks

**Problem.** The runs above left those five untried on separate machines, and hardly met a half-built index.

There were 7 to 13 nodes of two cores, with TLS and three zones, set up from the deployment page. Each run was made once, on a new seed,
and one record spans all of its steps. The checker now also rotates the signing key throughout (`signing_keys`).

| Commit | Seed | Events | What happened under load | Faults | Requests |
|---|---|---|---|---|---|
| 947e4f9 | 71001 | 250M | Power lost on one, two, three and all nodes, all of them six times, from 12 s into the backfill. Three ABIs and over 120 imports. A node added, a voter's machine destroyed and replaced, another voter drained and removed. | 19 | 19,064, and 11,554 by the harness |
| 0.1.0, then 947e4f9 | 71002 | 0.7M | The upgrade. Clocks from 10 years behind to 20 ahead, with restarts. New TLS credentials in 22 restarts, and a node added between the steps. A restore onto five empty machines, held back by a gap, with two total power losses. | 8 | 60,217 |
| 947e4f9 | 71002 | 0.7M | The same backup restored onto the old machines, three of them emptied. **Failed.** | | By hand |
| 0.1.0, then d87e740 | 71003 | 250M | The upgrade in the middle of the backfill. Then disks held to 500 operations a second, four total power losses, a full disk, a one-way partition, a withheld event, a fork and four ABIs. | 22 | 14,241, and 18,277 by the harness |
| 5cfdd95 | 71004 | 253M | That cluster restored onto its own machines, with three total power losses and more ABIs | 7 | 10,623 |

The four records kept every promise, and no node panicked. `ledgerproof check` was clean on seeds 71003 and 71004, and its findings on 71001 were empty. Nodes of 0.1.0
answered 95 limits past W that later versions refuse. The harness judged 3,955 answers right and none wrong. It was
not told of the faults, so these runs give no figure for lag. The README's steps worked with a binary from `cargo install --git`.

**A narrow oracle.** The checker cannot hold 250M events. For those runs a script gave its judges every header, and the transfers of the 2,200
or so wallets that were asked about, filtered by JSON-RPC. That judges holdings, statements, movements, reconciliations and certificates while
imports and ABIs keep the index half built. It leaves out SQL rows, undecoded counts and a movement's `event_index`, which there
rest on `same_answer_again` and the harness. On seed 71003 the sampled wallets had 2.9M transfers, and 555 answers about the busiest went unjudged.

### What it found

**A restore was silently ignored.** The page said to hand out each node's new files. On the two voters that had kept their disks, the
copy merged into the old data folder, and the three new founders followed that old ledger. Repeated on one machine, with those two
behind, a revoked user came back and an import that was in the backup was gone. The only sign was that `recovery` got 401. A node now
refuses another cluster's folder, and in the last run all ten that had one did so.

**Warnings of absent copies after a total restart**: 4 on seed 71003, and 67 within 1.3 s on seed 71004, often from all three holders of a
file. No gap or repair followed. Each came soon after a decoder took over, so I suppose that restarted nodes read replaced files from a view
that had not caught up. That was not confirmed.

**A clock that was ahead clouds `log` for good**, since it orders entries by their own times: that node's stay the newest.

**The new check of keys was too lenient at first.** A review saw that after one rotation nothing tied any key to `cluster.json`. Every listing
must now have that key. The runs above were judged before that.

## The release's last commit

Every run in this table is of 8131ad9, on a new seed, and was made once. None broke a promise in the guarantees' table. No node panicked on the separate
machines or under `checker run`.

| Run | Nodes | Seed | Faults | Requests | Worst lag: healthy, one node failing | Serving after a total restart |
|---|---|---|---|---|---|---|
| Separate machines, 1.2M events | 7 | 81001 | 18 | 36,413, and 25,102 by the harness | 0.06 s of 13, 0.40 s of 25 | 0.61 s of 3 |
| `checker run` | 5 | 81002 | 53 | 14,207 | | |
| The same on `long-history.toml`, with that seed for its chain too | 16 | 81003 | 75 | 12,655 | | |
| The 13 long scenarios, at load averages of 12 to 91 on 32 cores | 3 to 16 | 81,000 added | 339 | 166,606 | 0.06 s of 28, 1.31 s of 279 | 2.21 s of 10 |

The separate machines had four cores each, TLS and three zones. Power failed on the leader twice, on three nodes at once, and on all three
times, once 1 s into a restart. There were two pauses of 20 s, two- and three-way partitions, one-way ones in each direction, and four
30-block forks. The leader's machine was destroyed and replaced. Three events were withheld, and exactly those were listed.
`ledgerproof check` was clean at the end.

**The upgrade mends what 0.1.0 miscounted.** That cluster began on 0.1.0, and got three ABIs while a 32 Mbit/s link to the chain kept its
ranges in flight. Then 658 of 720 holdings answers had wrong undecoded counts or marks. The upgrade had two more total power losses, on disks held to
300 operations a second: one 1 s after the start, and one with the index half rebuilt. All 623 answers after it were right. They were
judged before the checker's own ABIs could rewrite the index. In a rehearsal on a build from before the fix, the counts stayed wrong.

The README's steps worked with a binary from `cargo install --git`, through `verify` with the demo stopped, and with `--replay`.

### What it found

**With one fund named, `not_in_books` is empty.** So `verify` said "Registered funds that it omits: 0" of the README's books, which omit 1,199.
With no fund named the count is right. The manual did not give that exception. Since 4fcd6be, `reconcile` and `verify` give no count
where the list is empty. A demo confirmed that for an admin and for an analyst limited to one fund, each with and without a named fund.

**Warnings of absent copies need no restart.** Seven came about 4 s after the three-way partition healed, and no client saw a gap then.
The cause is still not confirmed.

**The table of promises lacked nine** that other pages make. Each already had a test. On reading those, three showed only part of
their promise, so those rows name one more. `a_read_that_overtakes_the_first_registration` lies in the product's source, and was not read.

### The repeat on 4fcd6be

Each run was made once. Both kept every promise, and no node panicked.

| Run | Nodes | Seed | Faults | Requests | Worst lag: healthy, one node failing | Serving after a total restart |
|---|---|---|---|---|---|---|
| Separate machines as above, 1.1M events, after backfill | 7 | 82001 | 14 | 25,720, and 18,102 by the harness | 0.07 s of 9, 0.89 s of 13 | 1.06 s of 2 |
| `checker run` | 5 | 82002 | 50 | 14,087 | | |

Power failed on one node, on a zone of three, and twice on all, once with clocks a day ahead and an hour behind. The tip's owner and the
leader were each paused for over 20 s. There were three partitions, two of them one-way, three 30-block forks and two withheld events.
One warning of an absent copy came while the zone was down.

**The harness's first verdict broke `ExactGaps`, through a mistake in my list of faults.** It named three withheld events, and JSON-RPC
showed that the third's transaction has none. All 63 replies with a gap listed exactly the other two. The list also lacked the hold itself, so a
wait of 6.59 s for the release counted as healthy lag. The same record passed with both corrected, and failed with either one or no event
declared. The testing page now shows the declaration.

### Not covered

Restores, new TLS credentials and heavy writing were not repeated on separate machines. The checker's SQL is a fixed set
of queries, so it says little about the constructs that were mended last.

## For 0.3.0: one fault driver

**Problem.** Each judge had its own launcher and faults, so the one that sees every field never met a partition, a full disk or a wrong
clock in CI. And the manual had gained promises that neither asked about.

**The harness drives both.** A scenario with `analysts` starts `checker record` beside its own load, ends it with SIGTERM once the cluster
has healed, and then runs `checker check`. `checker run` and its faults are gone. Running the checker in every scenario was rejected:
they have up to 5M events at 1 kB each, and its imports and ABIs would cloud their figures for lag. One short scenario takes 71 s on
two busy cores. A short record could leave a promise untested by chance, which fails, so each now ends with one change of every kind and
a round of every question for each node.

| Promise | What is asked, and judged against the chain |
|---|---|
| Any wallet, any transaction | Counterparties and hashes that the clients saw in movements: holdings, statements, SQL |
| Pages join up | Holdings, statements, balances by wallet and unexplained events, each page of a random node. Warnings must add up to the whole answer's. |
| Movements have their block's time | Every row |
| Unexplained events | Counts, marks and lists, worked out from the manual's definition. It agreed at the first try. |
| A certificate proves its cut-off | Dates and times in five zones, for both ends of a statement |
| Ties are broken in one way | `LIMIT` over rows and over groups, and `DISTINCT ON`, against the rule in the manual |
| Joins and groups over the cluster | A join by hash, a join of two groupings and an anti-join, over most of history |
| A busy node says when to return | Each such refusal has 503, `unavailable` and `Retry-After: 1` |

### What it found

**The query log was silently short, in the first run under the new driver.** A node restarted on an image that was 3.6 s old, and 10 s
later another was wiped. Two seconds of answered questions were gone, and `losses` was empty. The manual allowed that only for two images.
I suspected a clock that was 600 s behind in between. Older disks passed beside such clocks, and beside deaf and paused nodes. Alternating
older disks and wipes lost entries, but named every period. The silent case needed both: an image newer than the last collection, which
looks like a restart, and a collection held up by other faults. Since 44c8796 a restart is followed by a collection, and a restart beside
a lost disk is a named loss. The scenario failed in both runs before that and passed in both after it.

**A total power loss dropped one entry, unnamed.** It was of an export that ended milliseconds before. A spool knows a power loss by the
kernel's boot ID, and these machines dropped their unsynced writes without a reboot. The manual now gives that limit, and later runs gave
the restarted processes a new boot ID.

**The checker now excuses named losses**, where two nodes lose data between collections, and only entries of the named periods. Like
questions leave like entries, and it first blamed the last of them for one that was lost 25 s earlier. Those that may be lost are now matched last.

### Where the check was wrong

- Two dates with no block between them make no statement, and the 400 was taken for a fault.
- In an upgrade, a 404 came from a node that was still on 0.2.0, and a `sum` had the type `numeric` where it had been `bigint`, as the changelog says.
- The first run on 60M events asked its wide queries of a node that then lost power. Its clients waited 150 s on dead connections, through
  nearly all the faults that they were meant to meet.
- One run stalled at block 65,151, with that gap named. The source of the run before was still up, and had written a checkpoint of its own chain
  into the new chain's folder. The cluster was right to refuse it. Its hash was the other chain's at that height, so the run was made again.

### Runs

There were 13 nodes on eight machines of two cores, with TLS and a zone for each machine. A ninth had the sources, the clients and the judges.
Each run had a new seed and was made once, but for the repeat above.

| Pass | Events | What happened under load |
|---|---|---|
| Faults | 2.2M | Power lost on single machines, and three times on all, once during backfill. Two-way, three-way and one-way partitions, pauses of 7 and 22 s, packet loss, full disks on two machines and then on all, two older disks, a wiped one, forks and withheld blocks. Over 200 imports and five ABIs. For 20 s, 6,000 questions a second and 240 clients with wide queries. |
| Upgrade | 2.1M | From 0.2.0, by the changelog's steps. Three machines started the new version beside five of the old, and then all lost power four times, on disks held to 4 MiB/s. Later two voters came back on older disks. One record spans it, and 0.2.0 is held only to its own manual. |
| Volume | 60M | Power lost on one machine and twice on all, from 6 s into the backfill. Then shuffled joins, groups and windows over all 27M transfers, while stores lost power, were killed, paused, cut off and filled. Each had to equal its calm result and the plain totals. `ledgerproof check` ran last. |

| Build | Pass | Seed | Answers: the checker, the harness | Result |
|---|---|---|---|---|
| Before shuffles | Faults | 270601 | 15,119, 67,500 | The unnamed entry above |
| The same | Upgrade | 270602 | 7,029, 7,697 | Kept; 208 answers were the same before and after |
| With shuffles | Volume | 270604 | 9 wide, 2,853 | Kept, but see above |
| With the log's fix | Faults | 270606 | 10,134, 71,386 | Kept |
| The same | Volume | 270605 | 19 wide, 2,338 | Kept |
| 0bba822 | Faults | 270611 | 9,962, 71,520 | One stale status, below |
| 0bba822 | Upgrade | 270612 | 5,275, 7,352 | Kept; 174 answers were the same |
| 0bba822 | Volume | 270613 | 16 wide, 2,370 | Kept, in its second run |

No answer about the chain was wrong, and no node panicked or ended by itself. With two older disks the query log lost up to 21 of the judged
entries, all in periods that it named. The harness was not told of the faults, so these runs give no figure for lag.

**A cut-off node's status named an old version.** In a minority, it gave version 15 of the funds after 20 had been acknowledged, beside
`stalled` and a null W. I took that as intended and excused it. That was the wrong way round, since no registry is ever answered from the past: such
a status now has null versions, and the checker accepts only that. It also takes a token that was revoked meanwhile, as a test by hand showed.
That stays, since operators must see why a node is stalled, and the guarantees now say so.

**Shuffles cost small queries.** At a million rows on these busy machines, the median join by hash went from 1.5 to 4.3 s when it was spread
over the stores, and `DISTINCT ON` from 0.33 to 1.2 s. The two runs also differ in other commits and in the mix of questions.

### Not covered

Tokens' rules, Parquet, restores, changes of members, wrong clocks and funds with a million tokens were not tried on separate machines. The checker's
SQL is 18 fixed queries. Under the flood, the checker's clients shared its user's name, so that run says nothing of fairness between users.

## After the last fix

The code of 174af09, on 13 nodes and 8 machines with seed 270177, met ten faults in 270 s: three power losses, three pauses and four partitions, beside a flood.
Both judges found every promise kept, in 6,758 and 71,155 judged replies. Of 1,820 polled statuses, the 70 without a quorum all had null versions.
The first W came only after 45 s, where earlier runs with the same slow sources had it within 10 s. The backfill ended at the usual time, and the cause is not confirmed.
