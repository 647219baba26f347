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

**Still open.** A client that sends no `Ledger-Revision` and leaves its connection open has a request under way for as long as it does so,
and a node that wakes from a pause makes the change. A client that hangs up or sends the header is safe. I wrote that no fix could cover this,
and an independent review disagreed. Requiring the header covers it wholly, and breaks every program that follows 0.3.0's manual. `TCP_INFO` tells
a paused process how long a request has waited, though not a paused machine or a proxy's client; that is not tried yet. Having a node notice
its own stalls would refuse sound changes on a busy machine. The test is
`known_issue_a_paused_node_makes_a_change_that_names_no_revision_and_whose_client_still_waits`.

**Tests.** `a_command_whose_reply_is_lost_is_repeated_but_not_over_a_correction`, `a_command_keeps_trying_while_other_changes_come_first` and
`a_repeat_succeeds_while_its_change_stands_and_not_over_a_correction`.
