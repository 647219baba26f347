# A restore from an older copy gave old version numbers to new content

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The archive was lost, and a replica that lacked one import was restored. The next import got that one's number, so one block and three versions named two certified answers. With the source paused, W also fell from 1343 to 1279.

**Cause.** A restore from a record assumed that the record had every version. Only a restore from a backup alone skipped numbers and waited for the chain's tip.

**Fix.** Numbers skip with `--accept-older-copy`, and whenever the place that the backup names has no record any more. Answers wait for the tip only with the option, since a moved archive must answer with no source.

We had left `set-archive --accept-older-copy` alone, since the nodes' disks put the later versions back. An independent test lost those too. That command now notes where the record ends, and members that start just there give up what may have followed.
We first spared disks that were level with the copy, as they are after `mv`. A second test used images that were as old as the copy, which look the same.

**Cost.** Numbers also jump after a move that lost nothing.

**What remains.** With `--wrapping-key` and no backup, nothing names another place.

**Test.** `a_restore_from_a_copy_gives_no_version_a_number_that_the_lost_archive_may_have_had` and `disks_that_have_no_more_than_an_older_copy_give_up_what_it_lacks`.
