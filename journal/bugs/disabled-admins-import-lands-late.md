# A disabled admin's import was made after her access had ended

**Found by** an independent test of 0.5.0's sign-in against a mock provider, run by a model.

**How it showed.** Her node was paused while it read her file. She was disabled, and got 401. When the node was resumed, the import was made.

**Cause.** The commit looked only for an admin's change of her name or of the settings. The provider's verdict and `logout` are neither.

**Options.** Looking her token up at the commit is not enough. The paused node may hold the claim on her session, and she is then refused only by the clock, which the ledger lacks.
A time in the change would be the paused node's own.

**Fix.** A change names its sender's token, which must be an admin's at the commit. Every query node tells the ledger when an admin's session lapses, and no change of it is committed until it is renewed.
The sending node also looks at its clock just before it submits.

**Cost.** A query node whose clock is ahead by `revocation_seconds` held off the changes of admins who had signed in, until [nodes compared their clocks](fast-clock-holds-off-admins.md).

**What remained.** A lapse was reported within about half a second. A node that was paused after its last look, and woke within that time, still committed. A change that was committed while she had access is made, even if it is recorded later.

**Test.** `a_change_is_committed_only_while_its_senders_session_is_an_admins`.

## The leader judges the time

A change by an admin who has signed in now has a deadline, which is the end of her access. A leader that gets it later appends a refusal under the same request ID, so an attempt that was applied in time keeps its result.
Nodes no longer report lapses, and the sender's last look at its clock is gone.

| Option | Against it |
|---|---|
| The leader stamps each change with its time | It would have to decode and encode requests of up to 64 MiB |
| The deadline is a time on the sender's clock | A leader whose clock is ahead would refuse every such change, on every node |
| **The sender asks for the leader's time, and adds what is left of the access** | One more round trip for these changes |

A pause between the two readings only makes the deadline earlier, and the refusal then says to try again. If the leader changes meanwhile, the difference between the two leaders' clocks counts.

**Test.** `a_request_that_reaches_the_leader_after_its_deadline_is_refused`.
