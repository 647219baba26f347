# A chmod made intact folders count as copies

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** After `chmod -R` on two members' folders, four intact members of five waited without end for a dead one, and `trust-disk`
refused them. The check for copies had brought this in, so no release has it.

**Cause.** The note of a folder's origin held the anchor's time of last change, which a change of mode, owner or links alters too.

**Fix.** It holds the anchor's time of birth. Overwriting is noticed because [the anchor is replaced](copies-pass-for-originals.md).
Noting the time anew while the member runs would have missed a `chmod` on a stopped one.

**Cost.** On a file system with no times of birth, the time of last change still stands in, and the manual says so.

**Test.** `setting_the_permissions_of_files_makes_them_no_copies`.

**Review.** An independent test by a model found that this fix let [a fresh copy pass](fresh-copy-in-place-passes.md), which is fixed in turn.
