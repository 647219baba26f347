# A command made its change a second time, over another admin's correction

**Found by** an independent test of a record under faults and of [the fence](late-import-undoes-newer.md), run by a model. It also
reported `commands-at-once-fail` and `paused-node-applies-unread-change`.

**How it showed.** A node made an import and went silent. A second admin saw the import and corrected it. The first command went on to
the next node, and the fund had its wallets again. Both exited 0, and no order of two commands gives A, B, A.

**Cause.** Each attempt asked for a fresh revision, so the fence took the repeat for a new change. I had chosen that so that an attempt
whose reply was lost would not shut out its own repeat.

**Fix.** Once an attempt may have been made, the command keeps its revision. The ledger lets an overtaken change through if it would
change nothing, which is what a repeat of a standing change does. If something else has come since, the command fails, and says that the
change may have been made. An ID for the command would do the same, but needs a header, a field and a memory of IDs.

**Beside it.** Of 48 imports of tokens at once, some exited 2: all losers came back after exactly one second, for five. They now come back
at random moments, and for a minute.

A repeat of a user's removal or of a key's rotation is refused, so those commands failed though their change was made (`repeat-fails-though-made`).
They now read the users or the keys first, and again if they end in doubt. They succeed if the user was there and is gone, or the keys have changed.

The third find has [a file of its own](paused-node-applies-unread-change.md).

**Tests.** `a_command_whose_reply_is_lost_is_repeated_but_not_over_a_correction`, `a_command_keeps_trying_while_other_changes_come_first`,
`a_removal_or_a_rotation_whose_reply_is_lost_succeeds_if_it_was_made` and
`a_repeat_succeeds_while_its_change_stands_and_not_over_a_correction`.
