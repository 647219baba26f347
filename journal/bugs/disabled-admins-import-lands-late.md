# A disabled admin's import was made after her access had ended

**Found by** an independent test of 0.5.0's sign-in against a mock provider, run by a model.

**How it showed.** Her node was paused while it read her file. She was disabled, and got 401. When the node was resumed, the import was made.

**Cause.** The commit looked only for an admin's change of her name or of the settings. The provider's verdict and `logout` are neither.

**Options.** Looking her token up at the commit is not enough. The paused node may hold the claim on her session, and she is then refused only by the clock, which the ledger lacks.
A time in the change would be the paused node's own.

**Fix.** A change names its sender's token, which must be an admin's at the commit. Every query node tells the ledger when an admin's session lapses, and no change of it is committed until it is renewed.
The sending node also looks at its clock just before it submits.

**Cost.** A query node whose clock is ahead by `revocation_seconds` held off the changes of admins who had signed in, until [nodes compared their clocks](fast-clock-holds-off-admins.md).

**What remains.** A lapse is reported within about half a second. A node that was paused after its last look, and wakes within that time, still commits. A change that was committed while she had access is made, even if it is recorded later.

**Test.** `a_change_is_committed_only_while_its_senders_session_is_an_admins`.
