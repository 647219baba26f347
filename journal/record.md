# The record, and generations

It replaces [the restart rule](restart-rule.md) and [older-disks](older-disks.md).

## The problem

Four runs on 0.4.0 showed it.

| Run | Seen |
|---|---|
| Every machine goes back to a snapshot | A revoked token worked. A fund was certified with 10 for 7,000. Version 3 got other content. No alarm. |
| Two voters go back, and the only one with the changes starts 30 s late | The same, and then a conflict |
| Three of five voters restart, with a zone gone | They never started |
| One of those three restarts | No answer until an operator acted |

The last two are the price of the guard against the first two, and the guard did not hold. No better guard exists. Let zones A and B commit while C
is down, then lose A and put B back to an image. B and C are byte for byte a cluster that has only lost a zone. Something outside the disks has to remember.

## What the record holds

| Option | For | Against |
|---|---|---|
| Only admins' changes, members, disputes and W, each committed as pending, appended and activated | Small | A second format with its own replay, beside the log's. A ledger that went back has W without its catalogue, so it must answer nothing until it has fetched every block again, and must be kept from deleting the newer files by a further rule. |
| The committed requests, with reads served from the last recorded state | One format | Without the archive, answers would use a frozen list of nodes and copies. Revocations and disputes would need an overlay. Every node would have to keep an old state across restarts. |
| The committed requests, with the state machine holding W and versions back until it is told that they are recorded | One format, and one replay. The catalogue and the leases come back too. Any state may be shown as it is. | Two more commits for each entry. The archive gets every request. |

The third was chosen, because its argument is the shortest. What is shown is a function of a recorded prefix of the log, and replay is deterministic. No code outside
`ledger` and `consensus` had to change, but for deleting a call.

Details that took a second try, all on paper:

- **The fence admits a change at its commit, not when it takes effect.** Deferring both looked simpler. But an unrecorded revocation could then refuse an import that a replay
  accepts, and every later version would move by one.
- **A change that waits shuts its subject.** Handlers check against a view, and no view shows it yet.
- **The cut stores W itself**, not the instruction to advance it. Whether a segment is readable depends on health, which a lost tail may have changed.
- **Why there is a cut at all.** A founder must know whether its log extends the record. Comparing lineage needs the request at the record's end, which a snapshot may have
  swallowed during a long outage. With cuts in the state, the record can only end at the state's head or at one of its open cuts, and that is one comparison.
- **The reader floor never passes the record.** That one line is all that keeps a recorded state's files on disk.

## How members start

| Option | Verdict |
|---|---|
| Keep the announcements and floors, and let the record stand in for missing answers | Keeps seven rules and adds an eighth. Members that had applied a lost entry would still need a way back. |
| A new generation at every start of any member | A rolling restart would stop reads each time, and need the archive |
| Drop the logs at a cold start, and begin from the record | A plain power cut would lose the tip's last commits, and any revocation made while the archive was gone |
| A new Raft ID at every start, and a new generation only when no quorum of IDs is left | Chosen |

With a new ID, Raft's assumption that no member forgets is simply true, so there is nothing to announce, adopt or skip. The old log is still useful: any learner may hold entries that it
was never sent. A restart costs three changes of the members, about 0.4 s.

The old ID must keep its seat until the new one has caught up. Removing it first, as was done for an empty disk, takes three voters to two for a moment, and a failure then would be final.

Only the founder reads the record. The others start empty and get a snapshot from it by Raft. Letting each build the state itself would save that transfer, at the price of a second path
into a generation. Mirrors' saved states would all have been useless after a power cut, so the founder keeps the last 2 MiB of requests for them.

## Reads

A majority is enough to found, so an old generation may live on: a moved member's old process and two voters that are cut off are three of five. It can record nothing. But it could answer.

| Option | Verdict |
|---|---|
| Look at the record for every read | A call to a bucket in each answer, and no answers without it |
| A lease: the leader looks each second | Rests on clocks alone, and still needs a rule for an outage |
| More than a bare majority, or else a look | Needs no clock for one old process. Two get past it, and so does a whole cluster that was frozen and woken. |
| That, and each voter's word lapses 1 s after its last look | Chosen. A founder waits out the second. |

## The model

`crates/consensus/tests/model` calls `rule.rs` for every decision. A survey hears any subset of the members, with or without the archive, which covers a lost zone. An image is any log that any member
ever had, or an empty disk. Members vouch without looking, as if all were cut off from the archive. Raft within a generation is taken as given, and so are the comparison of a log with the record and
uncommitted tails. The tests with sockets cover those. The code was written first and the model within the hour, so the model checked the design and did not shape it.

*Safe* means that each generation begins with every acknowledged change, no read is confirmed without one, and no conflict is raised. *Live* means that from every state, every bare majority comes to a quorum.
There is one change unless the row says otherwise. A member leaves a generation at most twice, and a restarted one is seated at most once.

| Voters | Generations | Faults | Checked | States |
|---|---|---|---|---|
| 1 | 4 | 3 restarts on images | Safe, live | 259 |
| 2 | 3 | The same | Safe, live | 9,760 |
| 3 | 3 | The same | Safe, live | 90,328 |
| 3 | 2 | The same, with two changes | Safe | 597,685 |
| 4 | 2 | 2 restarts on images | Safe, live | 6,897 |
| 5 | 2 | 3 restarts on images | Safe, live | 15,666 |
| 5 | 2 | 2 restarts on images, and a member leaves | Safe, live | 28,805 |
| 3, 5 | 3, 2 | 3 restarts on their own disks | No commit is lost, recorded or not | 17,344; 2,122 |
| 2, 3, 4, 5 | 2 | An old process lives on, with 2, 1, 0 and 0 restarts | Safe | 43,791; 18,585; 4,025; 22,597 |
| 3 | 3 | Two old processes, and images | Nothing is lost | 1,536 |
| 3 | 2 | A standby takes a seat, with an image or an old process | Safe | 20,896; 20,399 |
| 3 | 2 | The archive goes back, and 3 restarts | Nothing is lost | 2,822 |
| 1, 2, 3 | 3, 3, 2 | The last entry is damaged, and 3 restarts on images | Nothing is lost, and no conflict is raised | 737; 2,117; 10,031 |
| 3 | 2 | The archive goes back, and a restart on an image, with two changes | No member gives up a change that it has shown | 74,056 |

The default tests take about 50 CPU-seconds. They took 211 while the checker's threads shared the nodes' names, and so the counts of their clones. Five more cases must fail, and do:

| Case | What the checker finds |
|---|---|
| A bare majority vouches | A stale read |
| Two old processes | A stale read |
| One old process, and a member on an image | A stale read |
| An image | A commit that was not recorded is lost |
| The archive and a disk go back | A conflict |

The second and third cannot be closed while questions are answered without the archive: to those members it is an ordinary outage with a restart in it. Members that do reach the archive stop vouching within a second.

### Wrong rules

An independent test tried twelve wrong rules, and the model [missed half](bugs/empty-ledger-is-kept.md). It had no damage, and never expected a conflict. It now has both. The rules below were then
written anew for the kinds that it had missed, so they are not the same twelve. Each ran against the model's tests with damage, a rollback or a standby.

| Wrong rule | Caught by |
|---|---|
| A member joins another generation with no proof that it has what the member remembers. This was [a real bug](bugs/member-without-the-archive-gives-up-its-log.md). | The model, and a cluster test |
| Any member of the generation before may join without the record, whatever it remembers | The model |
| An entry that contradicts a member raises no conflict | The model, and two cluster tests |
| Any log may mend a damaged record | The model |
| A log that is one entry short may mend it | The model, and a cluster test |
| A record that ends before what a member remembers raises no conflict | Only a cluster test. In the model the member waits, which loses nothing. |
| A majority may mend a short record | Only a cluster test. The wait for every voter makes a loss rarer and does not rule it out, so the model has no property for it. |
| A founder needs no majority of the record's voters, only of its log's | Only the model, with a standby and an old process. That run was not among the default ones, so nothing caught it until it was moved there. |
| A log's own voters count even if the record is further | Only cluster tests, four of them |

### A damaged entry that no log knows of

If the cluster dies between an entry's append and its `Recorded`, and that entry is then damaged, an operator must put it back or keep a ledger, though every voter has its own disk.
Mending it unasked looked safe, since the logs have the entry's cut. It is not. The same logs may be images, and the entry may be the first of a later generation, which showed changes that came after the cut.
Only the damaged bytes tell the two apart. `a_damaged_entry_after_an_open_cut_waits_for_an_operator_since_it_may_hold_more` builds that case. So the wait stays. On the voters' own disks, keeping the one with the best log loses nothing.

## What it costs

`benches/record.rs`: five members in one process on four cores, with the archive in memory behind a delay. It was a test build, on a machine with a load of over 100, so the first column is mostly
waiting for a core. Figures are medians, of 50 for calls and of 3 for restarts.

| Each call to the archive takes | 0 | 20 ms | 100 ms |
|---|---|---|---|
| A commit | 16 ms | 10 ms | 11 ms |
| A change until it is recorded. W's lag grows by the same, less one commit. | 53 ms | 71 ms | 234 ms |
| A read | 2.8 ms | 3.2 ms | 2.8 ms |
| A read with three of five voters up | 4.9 ms | 46 ms | 205 ms |
| Serving after a restart of all | 1.3 s | 1.8 s | 3.7 s |
| The same with three of five | 2.3 s | 2.7 s | 5.3 s |
| Serving after one of those three restarts | 3.6 s | 4.8 s | 8.5 s |

On 0.4.0 the last two never ended, and a restart of four of five took 8 s. A restart of all five took 0.7 to 1.3 s, so that one is a second slower.

| A restart of all, with no delay | Median | Worst of 3 |
|---|---|---|
| On empty disks, after 100 entries | 1.2 s | 1.3 s |
| After 900 | 1.3 s | 1.5 s |
| After 2,900, each of which added a fund | 2.5 s | 2.5 s |
| On empty disks, with five million wallets | 8.4 s | 9.0 s |
| The same on their own disks | 8.1 s | 22.6 s |

The state grew with the third row, so it does not show a flat line by itself. `a_start_reads_nothing_from_before_the_latest_snapshot` does: it deletes the old entries. The 22.6 s was the first restart after the imports,
which were still in every log.

Availability now depends on the archive for changes, W, a cold start and reads on a bare majority. A healthy read makes five small calls to members more than it did. Each member's looks are
eight requests a second to a bucket, and the leader's scrub up to nine more: about 130 million a month for five members. Backfill's speed was not measured.

## What is left

- `numbering.rs` was to go. It stays for the numbers that 0.4.0 has issued, and for the two cases in which the record is lost too: a restore from a backup alone, and an operator's choice in a conflict.
- `trust-disk` stays for a cluster that has lost most of its voters for good. It no longer risks an acknowledged change while the record is whole.
- Entries are never deleted. With a block every 2 s there are about 20,000 a day.
- Machines that are resumed from images of their memory were not run. Frozen processes were, and so was an entry that the running generation does not know.

## Wrong guesses

- The old process of a moved member was to come back by itself once its successor died. It never did in the first version. It sends no heartbeats while it stands aside, so no leader answered it, so it did not
  mirror, and so it never saw the other listed as down. The test of it found that.
- A mirror with a saved state never started beside a bare majority. It asked for a confirmed read before it had any view, and that read waited for a view from which to look at
  the record. No test of this crate had that order. An end-to-end test that was about something else timed out.
- An idle leader never looked at the record's end. Machines resumed from the past would have stopped vouching, rightly, and then refused reads for good. Reading the code again found it.
- The model's first two counterexamples were its own: a property that read a stopped member's old disk, and an empty log that kept its generation.
- The first model had no end: a member could leave, join and be seated for ever, and each round made the log longer.
