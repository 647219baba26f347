# A second pass of copying ends the moved cluster

**Found by** an independent test of the fixes to moves, restores and stores, run by a model.

**How it showed.** After a move, the operator copied once more, which brought `moved-to` along. Every node ended with "NEW has moved to NEW".

**Cause.** [Nodes had just begun to obey the note](old-images-run-on-the-left-copy.md). We had thought of this case while designing that, and left it to a repeat of `set-archive`, which nobody would think of.

**Fix.** A note that names its own place counts as none.

**Test.** `a_move_to_an_outdated_copy_needs_consent`.
