# `--accept-older-copy` begins an empty archive

**Found by** an independent test of the fixes to moves, restores and stores, run by a model.

**How it showed.** After `mv`, the manual asks for that option. With a mistyped place, `set-archive` made an empty archive there.

**Cause.** [The new option](move-leaves-no-note.md) skipped every check that needs the old place, and the check for a copy was among them.

**Fix.** A place with no record needs `--empty`, unless the old one is there and has none either.

**Test.** `a_move_needs_a_copy_and_a_node_that_has_missed_it_ends`.
