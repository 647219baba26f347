# Replicating the ledger

*Partly reversed: Raft has threads of its own since [copy-cost](copy-cost.md), and mirrors keep their state since [catalogue-at-scale](catalogue-at-scale.md).*

The ledger must survive any one node, answer linearizable reads on every node, and be readable by up to 400 workers. The
state machine is pure, so the questions were who runs Raft, how the others follow, and how fast a failure is noticed.

## Who runs Raft

Five nodes at most vote. The rest mirror: they apply a stream of committed requests from any member.

Making all 400 Raft learners would have needed no new code, but the leader would then send every entry 400 times, and
every worker would need a log. Sending state differences instead of requests would save each mirror the work of applying,
but needs a second code path that must agree with the first. Neither was built. Requests are encoded once by their sender
and pass through Raft, the log and the feed as the same bytes, and members and mirrors share one apply function. The price
is that every mirror checks every checkpoint signature again.

A member falls back on the same feed when Raft stops reaching it: it cannot be called, or its disk is full or hung.
Without that, a node that can call out but not be called would keep the tip lease alive by heartbeat while its view stood
still.

## The log

redb holds the log, written by one thread that puts whatever queued up during a sync into the next. Raft reads from a copy
in memory. Each entry has its own hash, so damage is found at start whatever the database checks. `raft-log` was the other
candidate and was not measured: with redb, a request took 2.3 ms in all on loopback, which left little to gain.

## Fail-over

The first timers added up to more than the 3 s aimed for when one node was both leader and tip owner: up to 1.4 s for the
election, and then a new leader gave everyone a fresh 2 s. The election has already shown the old leader's silence, so it
now gets 0.6 s, and the others 1.75 s.

Short time-outs per attempt were the first plan for getting past a paused leader. They would resend a 20 MB import over and
over. Instead each node tracks the highest ballot that it has heard of, and drops an attempt the moment that changes.

Five real processes and the simulator, in a debug build, pinned to two cores of a machine with a load of 44 to 77. The time
is from the signal until another node named a new leader and tip owner and confirmed W:

| Killed or paused | Runs | Seconds |
|---|---|---|
| The leader | 4 | 1.15 to 1.32 |
| The tip owner | 6 | 1.78 to 1.97 |
| One node that was both | 2 | 1.86, 1.91 |
| All five, until each served W again (once with a disk wiped) | 3 | 1.32 to 2.73 |

A runtime of its own for Raft was considered and dropped. Its messages arrive through the node's one listener, so they
would cross the shared runtime anyway. In the same set-up the first leader lasted through a whole backfill. Applying,
encoding snapshots and syncing all happen off the async threads.

openraft can make a leader without a quorum fall silent so that others take over. That is off: it reads a stall of all the
disks on one machine as a lost quorum. The leader instead hands over when most voters' heartbeats stop arriving, which also
covers a leader that can call the others and cannot be called.

## Ten times the catalogue

`cargo bench -p consensus`: five members and a mirror in one process, on 8 cores of a machine with a load near 100, and 32
workers committing 200,000 segments of four files. One run:

| Figure | Result |
|---|---|
| Commit, first and last tenth | p50 9.8 and 11.2 ms, p99 25 and 36 ms; 1,510 and 1,269 a second |
| A lone request; a confirmed read | 1.7 to 2.9 ms; 0.15 to 0.28 ms |
| Snapshot | 150 MB, encoded in 0.29 s, synced in 0.06 s |
| A 20 MB request | 0.24 s, with no election |
| Total restart; a wiped member voting; a new mirror | 1.4 s; 3.5 s; 1.2 s |

The first run took 5.0 s to restart. Two things changed together: the benchmark took the product's allocator, and a starting
member stopped sitting out its last leader's lease.

## 400 mirrors

With 400 mirrors started at once on the same 8 cores, registration had not finished after 100 s. The profile was nearly all TLS
handshakes. A call that timed out after 0.3 s closed its connection, and the next one cost the busy member another handshake.
Background calls now wait 5 s and are limited in number, and a mirror's patience grows with each silence. All 400 then registered,
the cluster committed 65 to 197 segments a second, and a paused leader cost 1.5 s.

Two things stayed slow. A total restart took 13.2 s with P-384 keys, and 3.8 s in a trial with Ed25519. And a 20 MB request,
sent 400 times and applied 405 times on those cores, took 12 to 14 s and cost the leader its place four times: nothing paces the
feed.

## Large messages

Three feeds were built and measured in the same benchmark, with a 5 MB request, on 32 cores at a load of 50 to 160. The
figure is the time until every node had applied it, three requests each:

| Feed | 200 mirrors | 400 mirrors | Copies that the members send |
|---|---|---|---|
| Unpaced | 0.4 to 1.0 s | 1.6 to 1.7 s | One a mirror, all at once |
| Paced: 62.5 MB/s a member, and none from the leader (e34c4f2) | 7.2 to 7.3 s | 9.6 to 9.8 s | One a mirror, in turn |
| Paced, and passed down a tree of mirrors | 1.2 to 1.6 s | 1.6 to 2.1 s | One each, unless a relay fails |

The unpaced feed is quickest only because loopback has no limit. Between machines that send 140 MB/s, 200 copies would fill
all five members' links for 1.4 s, as long as an election timeout. That is a calculation: none of this was run on separate machines.
Pacing alone protects Raft and leaves mirrors stale for too long, so the tree stayed. It needed no tracker: a member hands each asker
the address of an earlier one, and a mirror already had the code to serve whatever it has applied.

The tree had a fault that showed only with two large messages within 10 s. Places left from the first were handed out for the
second, so two mirrors could be sent to each other, and waited 6 to 8 s (3 of 3 runs on 13 nodes). A place now names the revision
that its parent was bound for.

With 20 MB, 400 mirrors and 8 of those cores, the limit is the processor. The unpaced feed cost two elections in one run and four in another. The
paced one cost none in one run and one in the other, in which the last mirror waited 49 s. The tree took 42 s and lost its leader at a
load of 156, and 20 s with no election at a load of 45 to 75.

Most elections under load began with the leader resigning after 0.8 s without answers, sooner than its followers would have given up on
it. It now waits 2 s. Mirrors also asked every member twice each 0.1 s while there was no leader, and now once a second. The real
listener had a backlog of 128, where the benchmark's had 1,024. With all these changed, and P-256 keys, 405 real processes started at once
with one election (one run). In the benchmark on 8 busy cores, a start still sometimes costs a second one.

## Slow disks

An election took four syncs in a row: the candidate's vote, the voters', and then each side's note that the vote was won. openraft's
election timeout is fixed, here at 0.4 to 0.7 s. A test that founds five members, kills the leader and restarts it needs three terms. With every
`fdatasync` delayed, one run each:

| Delay | Before | After |
|---|---|---|
| 0.2 s | 6 terms, 14 s | 3 terms, 10 s |
| 0.35 s | 28 terms, 42 s | 3 terms, 16 s |
| 0.7 s | 26 terms, unfinished at 50 s | 3 terms, 32 s |
| 1.2 s | No leader in 50 s | 3 terms, 57 s |

Longer timeouts would have slowed every fail-over. Instead the note of a win is no longer synced, since a start discards it anyway, and a
member does not campaign for three times as long as its last vote took to save. On a quick disk that is milliseconds.

## Against openraft's contract

The crate was read beside the source of openraft 0.10.2. The 46 storage cases of its conformance suite that need no snapshot transfer
passed, and 21 of them are kept as a test.

| openraft | Here |
|---|---|
| Takes a truncation for done when the call returns, and may then save a snapshot | Wrong; see below |
| Purges only behind a saved snapshot | So a snapshot older than the log's start is damage |
| Sends 300 entries at once, of any size | A batch ends past 2 MiB, so the largest is 66 MiB against the network's 512 MiB |
| Suggests 100 ms for an append and 200 ms for a snapshot, and enforces neither | Time-outs follow the size |
| Stops for good on any storage error, a snapshot's included | The member is opened again, unless its log failed for another reason than room |
| Forgets the commit index unless it is saved, so a start shows an older state | Every answer waits for a confirmed read |

Removals from the log are not awaited, on the argument that whatever relies on one is written after it. The snapshot is another file,
so it can land first. After a crash in between, a log with overruled entries of an earlier term made Raft refuse to start, at every
try. With those of a later term Raft started, and kept them at indexes that it held to be committed. Both were found by reading and shown on
folders made for the purpose, and never seen in a cluster. Waiting for each removal would hold up Raft for a sync, and the disk might hang, so a start now
drops a log that does not lead to the snapshot.

The log is bounded in entries and not in bytes. That was left.

## No room for a snapshot

A member that could write its log but not a snapshot started again every second. Each start cost a term, and its number stays in every
member's header for good. Now the member keeps the snapshot's bytes, and starts again only once that very write has succeeded. To the
restart rule this is a longer time down, and a snapshot that lands after Raft has stopped is one that landed just before a crash.

Three members in one process, a test build on a shared machine, syncs that do nothing, one run each. A follower's snapshots fail, and
one writer commits through another member for 10 s, with pauses of 5 ms:

| | Commits | Median | Slowest | Starts noted by the end of the test |
|---|---|---|---|---|
| Starting again every second | 935 | 4.6 ms | Six of 60 to 69 ms | 16 |
| Saving first | 1,062 | 4.3 ms | 8 ms | 4 |

Starting again ever less often was not chosen, as it would also delay the return of a member that has room again. So a disk with room for
the header and not for the next entries should still cost a term a second; that was not measured.

## What turned out wrong

- **A wiped member looked healed too early.** It replays the log from the start, so for a moment its membership lists its
  name as a voter, under the old ID. A test took that as the cue to wipe the next member, and the ledger stopped. A member
  now reports a problem until the committed membership has its new ID and not the old one.
- **A leader without a quorum still called itself leader**, because it answered its own heartbeats.
- **Every restart of a member starts a new term**, and each term began with a new overseer. A member in a crash loop would
  have kept every timeout from ever running out. Found by reading; a re-elected leader now keeps its overseer.
- **Raft asks for the snapshot at every retry**, five times a second while a member is dead and behind the log's start. Each
  request read and hashed the whole file on the task that applies entries. The file is now read only once the member answers.
- **Raft's heartbeats are answered while the disk hangs**, so they do not show that a member is current. A follower now also
  looks at how long its sync has been running.
- **A leader whose calls arrive but whose answers are lost** could hold off an election for as long as its open connections
  lasted. Found by reading, and not reproduced. It now resigns when no quorum answers it.
- **The format version was the one stored byte without a checksum.** The fault harness flipped a bit in it, and the node never
  started again. The version is now in a file's name.
- **An announcement's handler was dropped when its caller hung up**, as a restarted member does once it has heard enough. A leader could
  have resigned without standing again. In 30 restarts of a follower the longest commit took 0.28 s before the fix and 0.23 s after it, so it is rare.
- **A restore onto the old machines was silently undone.** Founders' Raft IDs come from their names, so two members that kept their folders
  won the new cluster's first election. `init` and `restore` now draw an ID, and a node refuses a folder that was used without it.
- **The tests never waited for a killed member's log to close.** They waited for a whole-file lock, and redb locks byte ranges.
- **A way for the operator to refound a cluster from one survivor** was planned and dropped. Entries lost with the majority
  would be replaced by others under the same epochs, and file names contain epochs. Restoring into a new cluster is the only
  way out.
