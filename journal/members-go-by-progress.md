# Members go by progress

An independent test stalled a cluster in five ways, each with one node that stayed up. In every case, killing that node ended the stall within seconds.
So the ledger already knew how to do without a member. What it lacked was a way to tell that one was as good as dead.

## The rule

A member that gets nothing done counts as absent. That needs no new argument for safety, since the model has always let a survey hear any set of members, and Raft any set of voters.

| Who can tell | Of what | So |
|---|---|---|
| The member | Its disk hangs | It falls silent |
| The member | Its founding fails, or its entries reach no quorum | It says that it has missed a turn |
| The others | It is awaited and does nothing | They hold a missed turn against it |

## Options

Only the chosen ones were built. The others were given up on paper.

**A hung disk.** The first idea was a new activity in the survey, for the rule to discount. But a leader surveys only when no quorum answers it, and a hung voter answers. The choice of voters and the
followers' probes would each have needed a rule too. Silence serves them all. The limit is not a fixed time: it grows with the step's bytes and with the disk's last two syncs, or slow disks would silence each other.

**A founder that cannot found.** It could have called itself unfit for a while after a failure. That delays a start that needs it, after any passing error of the archive. A count has no such timer:
those with the most missed turns are left out only if a majority remains, so if all fail they take turns.

It could also have counted a turn whenever it sees no majority. But so does every member that starts early, and the best log would often be passed over for nothing. And a member cannot
report a loop of its own that hangs. So the others time the wait. They need not agree, since two founders only race for one entry of the record.

**A leader's entries.** A limit on the time since the last commit would depose a leader that sends a large import over a narrow link, and each of its successors. So only sendings that have ended in failure count,
and only to members that answer heartbeats meanwhile.

## What passing over must not do

A member that is passed over differs from an absent one in that it gets a seat, and a seat tells it that the founder has compared their logs. So:

- What it remembers of the record still counts, and a record that has gone back still needs every voter.
- A log from before there was a record is never passed over. Two new folders could otherwise have founded an empty cluster beside it, and it would have given its log up.
- An operator's word that voters are gone passes over nobody who answers.

## The model

Surveys may now hold a missed turn against any members. A new property has a bare majority come to a quorum beside a member that answers and never acts.

That property failed at first, with generation after generation. By reading, the idle member made up a founder's majority while a sound one had yet to leave the old generation, and the model always let the founder go first.
Real founders wait a second for latecomers, so the check now lets members leave and join before one founds.
