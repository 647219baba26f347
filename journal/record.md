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

MODEL

COSTS

## What is left

- `numbering.rs` was to go. It stays for the numbers that 0.4.0 has issued, and for the two cases in which the record is lost too: a restore from a backup alone, and an operator's choice in a conflict.
- `trust-disk` stays for a cluster that has lost most of its voters for good. It no longer risks an acknowledged change while the record is whole.
- Entries are never deleted. With a block every 2 s there are about 20,000 a day.
- Machines that are resumed from images of their memory were reasoned about, and not run. Frozen processes were.

## Wrong guesses

- The old process of a moved member was to come back by itself once its successor died. It never did in the first version. It sends no heartbeats while it stands aside, so no leader answered it, so it did not
  mirror, and so it never saw the other listed as down. The test of it found that.
- A mirror with a saved state never started beside a bare majority. It asked for a confirmed read before it had any view, and that read waited for a view from which to look at
  the record. No test of this crate had that order. An end-to-end test that was about something else timed out.
- The first model had no end: a member could leave, join and be seated for ever, and each round made the log longer.
