# Entries vanished unnamed when all who knew of them went back to images

**Found by** two expected failures of the project's own, which a model's review judged fixable.

**How it showed.** Holders went back to images from after the last mark. Or every disk went back while the archive was out of reach. Answered questions were in neither the log nor a loss.

**Cause.** What is left equals what a loss of power would leave, and the log took it for that. The manual called this impossible to notice. That is true only if a loss of power must name nothing.

| Option | Why or why not |
|---|---|
| Hold each answer until the archive has its mark | No answer while the archive is gone, against a promise |
| Tell a restart from an image by the boot's ID, the mount and the inodes | It spares a killed process the alarm. But it guesses, and a snapshot that is put back in place passes |
| Leave a note at a clean stop | An image of a stopped node has the note too. [A later fix](orderly-stop-leaves-entries-behind.md) gave it a twin in the archive |
| **Name the time whenever those who could know have restarted** | It names too much, which is the lesser fault |

**Fix.** A round notes when each process started (`starts.rs`). It names the time since the last round if most voters have restarted. `Account::doubt` names the end of a stream that has no last mark,
if restarted or unread holders would have sufficed for a further line.

**Cost.** After each restart of the whole cluster, `log` names a period in which nothing is missing unless disks were put back. `backup` does not fail for it. Tests that demand no loss
after a restart now leave out this one kind, and still demand every entry.

**Tests.** `the_time_is_named_if_every_disk_goes_back_while_the_archive_is_out_of_reach`, `the_time_is_named_if_the_holders_go_back_to_images_from_after_the_last_mark`.
