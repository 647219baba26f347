# A user whose addition got 503 was listed, and then lost

**Found by** an independent test of 0.5.0, run by a model. It was a known issue of 0.6.0.

**How it showed.** The archive was away, so `users add` got 503. The user was listed and could ask questions. The disks then went back, and the user was gone.

**Cause.** Changes of users and of sign-in took effect at their commit, because a revocation must work without the archive.

| Option | Against it |
|---|---|
| Hold back only new users | A new token, fund, role or group would still show and be lost |
| Hold back every change that gives anything | A new token also ends the old one, and that must not wait |
| **Split each change** | |

**Fix.** At its commit, a user or the settings become what the old and the new both allow. The whole change follows once it is recorded. Two tokens have nothing in common, and neither have two providers.

Holding a change back had three effects that I first missed:

- A held change shuts out later ones on its subject, so a grant that waited would have blocked that user's removal. A change that takes a right away now passes it.
- The held grant may be recorded before that revocation is, and would then give the right back for a moment. So the revocation also cuts down the change that it passes.
- A held change of an admin, or of the settings, would have blocked all of that admin's own changes. Only committed changes count there now, beside the check of the token.

Handlers that copy from the present state, as `users set` copies the token, read it with the held changes applied.

**Cost.** While the archive is away, an admin who replaces their own token has none. If two admins edit the settings within the time of one entry and the second takes a right away, the second's settings replace the first's.

**What is not held back.** Sessions and passwords. They rest on rights that are recorded, people must be able to sign in during an outage, and a lost one costs a new sign-in.

**Tests.** `a_user_has_just_the_rights_that_the_recorded_change_and_all_later_ones_agree_on` and the others in that file, and `without_the_archive_no_user_gains_a_right_and_any_can_lose_one`.
