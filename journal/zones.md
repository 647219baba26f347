# Votes, copies and room when a zone is lost

In 0.4.0 a zone only guided where copies went. Runs with a whole zone killed showed three faults:
[votes ignored zones](bugs/voters-ignore-zones.md), [repair filled the disks](bugs/zone-repair-fills-the-disks.md), and a dead voter kept its
vote beside live standbys. Reading every place that chooses or drops a copy showed a [fourth](bugs/copies-in-one-zone.md).

## Who votes

Take five voters as 2, 2 and 1 in zones a, b and c, with standbys in b and c, and lose a.

| Rule | While a is gone | When a returns |
|---|---|---|
| Never replace a voter, as before | 3 of 5 are up. One more failure stops the ledger | Any zone may go |
| Replace every dead voter | 5 of 5, as 3 and 2. Two more may fail | The zone with three votes is fatal until a's members have caught up and two changes have committed |
| Replace one only while no zone gets half of the votes | 4 of 5. One more may fail | Any zone may go as soon as a's voter is back, with no change |

We chose the last. Outages that roll from zone to zone, as a provider's maintenance does, are likelier than two more failures during one,
and the rule needs no memory of how things were: the choice is a pure function of the members' zones and standing. A test tries all
16,384 layouts of seven members in four zones, and checks that each choice is stable and survives any zone whenever there are three.

With members as 3, 1 and 1, five voters survive any two nodes but not the large zone, and four are no better. Three survive any zone, but
only one node at a time. We take three, since whoever labels zones expects them to fail together.

A voter gives way after 15 s. A change copies no data, so the wait only has to outlast a restart. Silence is measured by Raft's own
heartbeats and not by the node's: a node whose member has stopped, or which cannot be called, still sends its own.

`init` gives the ledger role to a sixth node where there are three zones. Without it the rule above has no standby to use.

**Not done.** A node takes its roles from its own file, so a cluster of 0.4.0 whose ledger nodes are all in two zones cannot mend itself.
It gets a warning, and one edit and restart mends it. Having the leader conscript a node would override a role that the operator may have withheld on purpose.

## Where copies may be

| Rule for a commit | Trouble |
|---|---|
| Count copies only, as before | Two stalled zones put all three copies in the writer's |
| Two zones while two take writes | With two of three zones full or complained of, files silently depend on one zone |
| Always two zones | Stores in two zones, with a voter in a third, would stop at the loss of either, which they did not before |
| Two zones, unless the stores are in only two and one takes no writes | Chosen |

## Room

Repair cannot know how much the tip will need, since that depends on how soon an operator reacts. So it leaves a share.

- Making no third copies while a whole zone is down costs no room, but leaves every file at two for as long as the outage lasts, even on empty disks.
- One limit for all repair lets third copies take the room that a later last copy needs.
- So there are two limits: 85% for a further copy, and 95% for one without which a single failure could take the file.

The senders' plans are not enough. Each plans as if it were alone, from a capacity that may be 64 MiB off, so the receiver checks too. It tells a repair from
a new file by the copy's name, and the call needed no new field. The receiver's check alone is not enough either: senders would
read and offer the same parcels every 3 s for ever.

The price is that a wiped disk in a cluster that is over 85% full is not refilled whole until stores are added. Status says so.

On six stores of 180 MiB that were 59 to 72% full, a zone's loss had filled the others within 30 s. Now they stop at 75% of the disk, which is 82% of what the ledger's
reserve leaves. 113 files kept two copies, and W was level with the tip two minutes later.

## Testing it

A cluster that does nothing until a fault ends used to pass every scenario, since nothing was owed meanwhile. A lane can now demand service before its
fault is undone. On 0.4.0 the short scenario `zones` fails that way, at the restart without a zone, and in `older-disks` W falls, imports are undone, revoked tokens work and version numbers are given twice.

The first long runs hung, and the harness was at fault. Two lanes took turns with no pause, so one cut a zone off in the instant that the other started the last, and then
killed one of the three voters left. Another cut the archive again before a total restart had ended. A pause would rest on the machine's speed, so a fault that
demands service now waits for the nodes to be ready, and inside another fault for a voter to spare.

With dev builds on four busy cores, one run each:

| Scenario | Faults | Worst lag with one node or zone failing | Serving after a restart without a zone |
|---|---|---|---|
| `short/zones` | 5 | 0.43 s | 3.0 s |
| `long/zone-outages` | 15 | 1.15 s | 3.6 s, at worst 4.0 s of three |
