# Waits, refusals and packs that stay

These were known issues of 0.5.0. Each was looked at again for a fix. None gives a wrong answer or loses data.

## W waits for a file that the archive lacks

That happens during an upgrade's first upload. It also happens if the archive loses a file while its stores are down and no endpoint has its blocks.

Letting W go on is easy, and [was the first design](../history-in-the-archive.md#what-a-second-reading-changed). But a W that moves promises that a restore has every block through it, and here one would not.
A time limit would only put that false promise off. The cluster cannot tell a store that is down from one that is gone, so the operator says which, by starting or removing it.

A bucket that denies unsigned payloads no longer holds W, since [packs are signed](packs-were-sent-unsigned.md). Amazon S3 and NFS are still untried.

## Packs of the last minute before a total loss are never deleted

No recorded lease made them. So they look exactly like the packs of a record whose end was deleted by mistake, or has yet to be copied.

They could be deleted once the new cluster has archived past any block that they might hold. But the lost end may have admins' changes. An operator who puts it back and restores from it needs those packs,
since they replaced older ones. Their size is that of one minute's writes for each total loss, and does not grow with time. `known_issue_a_pack_of_a_lease_that_was_never_recorded_stays` shows it.

## All of a file's holders are paused

In 0.3.0 its questions were refused. The archive now answers for them, as `a_file_whose_holders_are_all_paused_is_read_from_the_archive` shows, and it has every block through W.
Only files that it does not have yet are left. Whatever their number of copies, that many nodes can be paused.

## A node that is silent for 30 s can lose the files that its query reads

It cannot be told from a dead one, which would keep every replaced file for ever. A replaced pack stays ten minutes longer, so the query mostly reads that. Otherwise it gets an error, and never other rows.
