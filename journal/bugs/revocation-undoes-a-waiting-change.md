# A revocation undid another admin's acknowledged change

**Found by** an independent test of the known bugs, run by a model. It was K211, and worse than listed.

**How it showed.** Two admins edited the settings of sign-in within milliseconds. Both got 200, and the first change was lost. In two runs of three, a group that the first had removed was back.

**Cause.** There were two, and the report had named only the first.

1. A change of a user or of the settings gives its rights only once it is recorded, and a revocation may pass it meanwhile. That revocation carries a whole value, which its sender made from a view that lacked the waiting change. So it replaced that change. `users set` had the same fault.
2. Only `/v1/me` gave a revision. A client that read the settings, edited them and then took a revision named one that was newer than what it had read. That is how the removed group came back.

| Option | Against it |
|---|---|
| Refuse the revocation while a change waits | A revocation must work without the archive |
| Merge the two | `users set ann --fund b` would be acknowledged, and Ann would see `c` too |
| Apply what the revocation takes away, and refuse the rest of it | With the archive away, an admin could not stop a mistaken grant from taking effect later |
| **Refuse the change that is passed** | `waiting` no longer always becomes `made` |

**Fix.** A waiting change that a different whole value passes gets `Refusal::Replaced` and loses its receipt, unless all that it does was in force already. Its sender gets 503 with no `Retry-After`, since what it took away stays gone. Every reply to a `GET` now has the revision of the view that it was made from.

An independent test of that fix, run by a model, lost a revocation by the manual's own steps: `sign-in show`, an edit, and `sign-in set`, which took a new revision. The file now begins with a comment that has a digest of the settings that were shown.
`set` refuses it if they have changed, unless they are what the file says, and names the revision at which it has checked that. A revision in the file would have made two outputs of the same settings differ.

The first form also refused a change whose only difference was its token. The scenario `zones` showed what that does on slow disks: several clients each asked for one user's new token, each retry passed another's waiting change, and none was acknowledged in four minutes. Tokens are now not compared. Clients that blindly repeat different rights for one user can still refuse each other.

Other changes that carry a whole value cannot pass one that waits. A removal of a user, or turning sign-in off, rests on no value that was read.

**Tests.** `a_change_is_not_acknowledged_if_a_revocation_that_could_not_see_it_replaces_it`, and "the settings come with their revision…" in the console's `sign-in.test.js`. Its `one-person.test.js` has the command line's.
