# Several older disks went on without a late voter

**Found by** the project's own tests: see [older disks](../older-disks.md). It was a known issue of 0.3.0, and part of it still is.

**How it showed.** Two of five members were restored from copies, and the only other voter with the newest entries started over 7 s
late. The four answered without acknowledged imports and revocations until it came. `trust-disk` on a copy did the same.

**Cause.** Nothing told a restored folder from one that had only lost power, and four of five must be able to start after a power cut.

**Fix.** A start waits for every member, however long, if there is a sign that a quorum has forgotten something. There are two new signs.
`consensus/src/origin.rs` tells copies from the files that the member wrote, by times that no program can set
([not every copy](copies-pass-for-originals.md)). And every node notes the
last commit that it heard of, beside its stored files, so it is a witness after a restart too. `trust-disk` refuses a copy unless it is
given `--accept-loss`. The model checks the wait, and that it is needed.

**What stays open.** An image of a whole disk keeps those times. If several members are on such images, and no node that remembers more
is up, the four disks are bit for bit those of a cluster that lost its fifth voter in a power cut. Any rule must treat the two alike:

- Waiting for all five at every cold start is safe. But then one dead machine and a power cut stop the cluster until an operator comes,
  which breaks the promise for an ordinary fault in order to cover one beyond the fault model.
- Committing on four of five covers two images and not three, and stops every change while two voters are down.

If every node that knew of the entries has gone back, no fix is possible: the cluster's whole state is one that it really had, and
nothing in it can depend on what came later.

That argument does not cover the two short windows in which a witness survives and has yet to write down what it knew: 0.1 s for a
member's commit index, and 0.35 s for a mirror's note. They are a chosen cost, and so are open. Syncing the commit index before each
acknowledgement would close the first, for a second sync in every change. The second would need a mirror to sync its note before it shows
a change to anyone.

**Cost.** After the folders of several members are copied, the first cold start needs every member. Each node
writes a few bytes up to ten times a second, unsynced.

**Tests.** `consensus/tests/cluster/older_disks.rs`, `nothing_is_lost_however_late_the_intact_member_starts`, and
`disks_that_are_known_to_be_copies_lose_nothing_however_late_a_member_is`. What is open is shown by
`known_issue_two_disk_images_go_on_without_a_late_voter_if_no_node_remembers_more` and
`known_issue_a_loss_goes_unnoticed_if_every_node_goes_back`.
