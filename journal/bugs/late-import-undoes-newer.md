# A change that was given up undid a later one

**Found by** independent tests of the operator's tools, of the clients and of a record under faults, each run by a model. They
reported it as `late-import-undoes-newer`, `failed-change-lands-late` and `paused-node-applies-old-import`.

**How it showed.** A node was cut off from the leader for 15 s. `funds import A` got 503 there, went on to the next node and exited 0.
`funds import B` exited 0. When the link healed, the fund had A's wallets again, with no command under way, and certified holdings
followed them. A removed admin came back in the same way. A node that was paused for the right millisecond did it too.

**Cause.** A node that gives up a request cannot take its bytes back: TCP delivers them after the socket is closed, and the leader
proposed whatever arrived. The repeat had another request ID, so the memory of IDs did not help. Workers' commits name their lease,
and an admin's command named nothing.

**Fix.** `Command::Admin` wraps each such command with its subjects, its admin and the revision that it was checked against
(`ledger/src/fence.rs`). The ledger keeps the revision of each subject's last change, and refuses a command that was checked before
it. A command that changes nothing or is refused still counts: an admin who is told "there is no user named kim" relies on that, and
the late request that adds kim must not follow. A command that the fence itself refuses does not count, or two clients that retry
could shut each other out for ever.

The node's own revision covers only the time since the request reached it. A proxy or a paused node can hold the request before
that, so the command line asks `/v1/me` for the revision before each attempt, and sends it in `Ledger-Revision`. A client that does
not send the header is fenced from the moment that its request is read.

**What I considered and dropped.**
- A deadline in the command. It rests on clocks, and only narrows the window.
- Having the node check again and retry when the fence refuses. That is the bug again: a woken node does not know that its client has
  gone. Only the client can say that it still wants the change, so the refusal is a 503 with `Retry-After`, which programs already
  repeat.
- One revision for all attempts of a command. An attempt whose reply was lost would then shut out its own repeat. Dropping this was
  [a mistake](command-applies-its-change-twice.md).
- Having the ledger fold a fund's name to find its subject. Folding follows the Unicode tables of the build, and a log must replay
  alike under every build. The command carries its subjects.

**Cost.** The ledger has a fourth format. It only extends the third, so 0.3.0's bytes are read as the live types, and its requests are
applied by its rules. The command line makes one more request for each change. The state grows by a name and a revision for each fund,
user and node that was ever changed. Two imports of tokens, two ABIs or two removals at once no longer both succeed at the first try.

**Tests.** `an_attempt_of_a_command_that_arrives_after_a_later_change_undoes_nothing` replays a command's own bytes after a later
change, and fails on 0.3.0 with a 200. `ledger/tests/ledger/fence.rs` has the rules, and a property test of imports that arrive in any
order. The checker sends a late import after each of its corrections (`late_changes`).
