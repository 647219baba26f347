# A chmod made intact folders count as copies

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** After `chmod -R` on two members' folders, four intact members of five waited without end for a dead one, and `trust-disk`
refused them. The check for copies had brought this in, so no release has it.

**Cause.** The note of a folder's origin held the anchor's time of last change, which a change of mode, owner or links alters too.

**Fix.** It holds the anchor's time of birth. Overwriting is noticed because [the anchor is replaced](copies-pass-for-originals.md).
Noting the time anew while the member runs would have missed a `chmod` on a stopped one.

**Cost.** A copy from a member's last 5 s that is written back in place is no longer noticed. On a file system with no times of birth, the
time of last change still stands in, and the manual says so.

**Test.** `setting_the_permissions_of_files_makes_them_no_copies`.

**Review.** An independent test by a model then lost an acknowledged change in just that way (`fresh-copy-in-place-passes`), where the build before this fix
waited. It also found the changed unit test looser, and the old one not wrong. So this is a trade. I kept it, because 0.3.0 knew no copy at all, and a
`chmod` or `chown` is far more common than a majority that is overwritten in place with copies of its last 5 s. A sign that tells the two apart is still wanted.
The test is `known_issue_a_copy_since_the_last_anchor_that_is_written_back_in_place_is_not_known`.
