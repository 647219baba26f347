# Disputed blocks stayed certified while the dispute waited for its commit

**Found by** reading, as what [an earlier fix](dispute-could-not-commit.md) left.

**How it showed.** Two of three voters' disks hung, and a node reported a second checkpoint for one block. Reads were confirmed for ten more seconds. A ledger that commits a little every 9 s would have gone on for longer.

**Cause.** A dispute took effect only at its commit. Also, a node compared an endpoint's history only after its report of that endpoint's newest checkpoint was committed, so with a stuck ledger it never looked.

| Option | Against it |
|---|---|
| Time every entry that waits | It still leaves 10 s, and refuses more reads on disks that are only slow |
| Pass the dispute on in heartbeats | They go to the leader alone, and voters confirm most reads without it |
| Lay the dispute over each view, so that lower blocks are still answered | Views would show a state that no log has |
| **Confirm no reads until it is committed** | |

**Fix.** A node that submits checkpoints first tries them on its view. If they conflict, it sends the pair to every member. Each checks it against its own view, helps to confirm no read until the dispute is committed, and submits it too.
So a finder that dies leaves no refusal behind for good. While a report waits for over 0.9 s, the node goes on comparing histories.

Members first took each other's word. Two that told each other of a dispute which the ledger then found no reason for would have done so for ever.

**Cost.** Questions about undisputed blocks wait for that commit too. The leader's refusal after 10 s stays, since `status` learns from it that the ledger is stuck.

**Tests.** `no_read_is_confirmed_while_a_dispute_waits_for_its_commit_though_its_finder_dies`, `a_conflict_is_reported_while_an_earlier_report_waits_for_its_commit`.
