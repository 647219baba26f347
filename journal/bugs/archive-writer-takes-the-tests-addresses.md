# Writing a release's archive failed the test of the others

**Found by** a full run of the checks.

**How it showed.** `every_released_data_folder_opens_and_gives_the_same_answers` waited 240 s for a conversion, and none began.

**Cause.** Its nodes have fixed addresses, for which runs take turns by a lock. `store_for_later_versions` uses the same addresses and took no lock, and I ran it in another
checkout in the half minute in which that wait began. The nodes' logs were gone, so this rests on the times. My first guess was the new rule for replaced processes, since unpacked folders are copies.

**Fix.** Both take the lock.

**Test.** None. The fault was in the tests.
