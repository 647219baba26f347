# A delayed import undid its correction

**Found by** an independent study of 0.4.0, run by a model. It was a known issue.

**How it showed.** A proxy held a plain HTTP import for 3 s. Its sender gave up and imported the right wallet. The first request then
arrived, got 200, and the fund was certified with 10 for 7,000.

**Cause.** A change with no `Ledger-Revision` was fenced at the revision of its arrival, which the node worked out from `TCP_INFO` and
from asking the leader what it had so long ago. That covers a wait in the node's own socket. Nothing on the node can see a wait elsewhere.

**Options.**

| Option | Why not, or why |
|---|---|
| A ticket that expires | It loses to any shorter delay, and needs the extra call all the same |
| 428 for every change with no revision | Simple and safe. But it breaks scripts that only ever add new funds or users, which can undo nothing |
| 428 unless the change only adds what never was there | Chosen |

"Never was there" needs two sources. The fence's table has every subject that an admin changed, and so a user who was removed. It
lacks what a cluster was founded or restored with, so the registries are asked too. With the table alone, a delayed request could have
replaced the first admin's token. All tokens share one subject, and so do all ABIs, so only the first of each goes without a revision.

**Fix.** `State::could_replace`, asked in the one place where changes are made. The timed socket and the leader's record of past
revisions are gone: 227 lines, and one of the two uses of `unsafe` in the server.

**Cost.** One more call for a script that replaces something. The command line made it already.

**Tests.** `a_delayed_change_undoes_no_later_one_on_any_route_whether_or_not_it_names_a_revision` holds back a request of each changing route.
It replaces the test of a paused node, whose four ways of arriving no longer differ, and an expected failure that showed the bug.
`a_change_needs_no_revision_only_if_it_adds_what_was_never_there` has the exception.
