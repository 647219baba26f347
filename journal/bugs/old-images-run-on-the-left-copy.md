# Nodes run on the copy that a move left behind

**Found by** an independent test of the fixes to restores, copies and the signer, run by a model.

**How it showed.** After a move of the archive by the manual, the cluster runs on and revokes a token. Two of three machines go back to images from before the move, with their old settings. They start on the old copy: the token
works, and W falls from 1407 to 1279. The third node, which has the true history, ends.

**Cause.** `set-archive` left `moved-to` in the old copy, and only `restore` read it. Nodes went by the majority alone. We had assumed that a node which misses a move is in the minority.

**Fix.** The comparison of archives reads the note first. That one place guards a founding, a mending and each node's start. A node on such a copy ends, and gives no answer to others' challenges, so it cannot outvote the node that is right.

Two cases needed care. A restore leaves the same note, and a replaced node must stay up to say that it was replaced, so the note ends only the archive's owner. And a note that is damaged, or unreadable for five seconds,
stops a founding but ends no node, since a flaky bucket must not do that. `restore` and `set-archive` took a damaged note for none, and now need `--accept-older-copy`.

**Cost.** One more read in each comparison, beside the others.

**Test.** `most_nodes_do_not_start_on_the_copy_that_a_move_left_behind`. The older test of one such node now deletes the note, so that it still shows the majority's rule.
