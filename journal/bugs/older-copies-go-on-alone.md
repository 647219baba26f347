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

That argument did not cover two short windows in which a witness survives and has yet to write down what it knew.

- A member saves its commit index within 0.1 s. Syncing it sooner would not do, since a follower hears of a commit only after the client may have. So an
  admin's change is now followed by an entry which says that it is committed, and is acknowledged only once a quorum has that too. A member saves the
  index in the same sync as that entry. It costs a second commit for each change. Other entries keep the window: the chain gives their blocks
  again, though W may fall meanwhile, and a lost collection of the query log leaves spools that lack the ledger's position.
- A mirror notes a commit within 0.35 s. It is the only witness only if every member of that quorum has gone back. No commit waits for a mirror, so
  it may not have heard at all, and no sync on its side can close this. Waiting for mirrors would only make them voters.

**Cost.** After the folders of several members are copied, the first cold start needs every member. Each node
writes a few bytes up to ten times a second, unsynced.

**Tests.** `consensus/tests/cluster/older_disks.rs`, `nothing_is_lost_however_late_the_intact_member_starts`,
`the_commit_index_is_saved_with_the_entry_that_attests_it_if_the_log_has_that_commit`, and
`disks_that_are_known_to_be_copies_lose_nothing_however_late_a_member_is`. What is open is shown by
`known_issue_two_disk_images_go_on_without_a_late_voter_if_no_node_remembers_more` and
`known_issue_a_loss_goes_unnoticed_if_every_node_goes_back`.
