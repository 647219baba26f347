# `set-archive` on a replaced cluster's folder ends its successor

**Found by** an independent test of the fixes to moves, restores and stores, run by a model.

**How it showed.** After a restore, `set-archive --empty` ran on the old cluster's folder. Every node of the new cluster ended. The old cluster ran again, and took a revoked token.

**Cause.** The command left its note in whatever archive the folder named, and never asked whose that was. The revival was older. The successor's end came with [nodes that obey the note](old-images-run-on-the-left-copy.md).

**Fix.** It refuses if any copy that it would leave has another owner.

**Test.** `a_restore_refuses_an_old_copy_of_the_archive`.
