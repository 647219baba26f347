# W could stand while `status` gave no reason

**Found by** an independent test of the core, run by a model.

**How it showed.** Under seven different faults W stood for a minute or more with `stalled: null`. And when a restarted ledger waited for
an absent voter, only the waiting members said so: any other node said just that it had no quorum.

**Cause.** `stalled` was a list of known reasons, so each new way to stand was silent. A node reported only its own member's wait.

**Fix.** Each node notes when it first sees W behind a checkpoint. After 10 s at the same W, `stalled` has `W waits for block B:` and
the state of that block in the ledger, which always has one: leased to whom and with what problems, pending, lost, undecoded, or on an
unsigned branch. A node with no quorum asks every member for its problem, and lists those and the silent ones in its 503. The waits
of the restart rule stay, since they protect acknowledged data.

Both checkers demand the block. They go only by two replies of one process that show the same W behind a checkpoint, the second asked
for over 10 s after the first arrived, so no slow machine can fail them. `status` gained `incarnation` to tell processes apart.

**Cost.** A slow but healthy backfill shows as stalled while one range keeps W for over 10 s. A restarted node counts its 10 s afresh.

**Test.** `a_w_that_stands_for_no_known_reason_is_stalled_after_ten_seconds_behind_a_checkpoint`, the ledger's `waiting` tests,
`a_w_that_stands_names_the_block_that_it_waits_for` and `a_node_that_is_no_member_says_whom_the_members_wait_for`.
