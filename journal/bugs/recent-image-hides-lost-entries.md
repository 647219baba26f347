# A restart on a recent disk image hid lost entries

**Found by** reasoning, by a model, from a related case that an independent check had met. It was documented as a limit.

**How it showed.** In a test, two nodes recorded a question. One restarted on an image taken just before, and the other stopped. The log
lacked the entry and named no loss. So it did when both restarted on such images.

**Cause.** An image taken since the last collection has the position that the ledger knows, so it looks like a restart. A restart counted
against a spool that was lost for good, but not against one that was only silent.

**Fix.** It counts against both. And an entry now goes to [a third spool](query-log-answers-before-its-sync.md), which keeps what two
images lack.

**Still open.** If every node that has an entry returns to a recent image, the disks are byte for byte those of a cluster that was
restarted with no question asked, and no other node has heard of the question. Telling the two apart would need a ledger commit before each
answer, which moves the limit to the images of a majority of voters. Naming every total restart as a lasting loss would make `losses` useless.

**Cost.** If nodes restart while another stops, `losses` names that one until it is back, and `backup` exits 2 meanwhile.

**Tests.** `a_silent_node_or_a_lost_disk_is_a_loss_if_another_node_may_have_restarted_on_a_recent_image` and
`a_third_spool_keeps_what_two_recent_images_lack` fail without the fix. The rest is shown by
`known_issue_an_entry_goes_unnoticed_if_every_node_that_has_it_returns_to_a_recent_image`.
