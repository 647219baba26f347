# Disks that were a little newer than an older copy hid the accepted loss

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** The operator named an older copy with `set-archive --accept-older-copy`, and had images of the disks from a moment after it. W went back, and numbers were used again. With older images all was well.

**Cause.** The note of that consent was read only if the disks had nothing to add to the record. We had taken disks that are ahead of a copy to be the newest.

**Fix.** The note counts whatever the disks have.

**Cost.** After such a move with the newest disks, versions and IDs skip and packages warn, though nothing was lost.

**Test.** `disks_that_are_ahead_of_an_older_copy_give_up_what_may_have_come_later_still`.
