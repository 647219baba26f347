# A repeated request could make a second entry in a register

**Found by** reading, in an independent test before 0.7.0. No release had it, and no cluster has shown it: the window is about one read of a file.

**Cause.** A writer looked for its change among the entries, let go of them, and took them again to decide. A node that could not read a file of entries does not know the changes in it,
and relies on the hole to refuse the request. If the file came back between the two steps, the first saw no earlier attempt and the second saw no hole.

**Fix.** Both steps use one guard.

**Test.** `a_repeat_makes_no_second_entry_if_the_file_of_its_first_comes_back_just_then`, which puts the two tasks in the lock's queue by hand.
