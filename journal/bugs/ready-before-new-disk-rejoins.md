# A node with a new disk was ready before it had its vote or its copies

**Found by** an independent test of the operator's tools, run by a model. It reported `ready-before-new-disk-rejoins` and
`ready-before-copies-are-back`.

**How it showed.** Disks were replaced one at a time, each as soon as the last node's `/readyz` passed. After the second of three
members there was no quorum, for good. With three stores, all 50 entries of the query log were gone.

**Cause.** `/readyz` asked only whether the node had registered. A node does that as a mirror, within half a second, while its member
is still a learner and its store is empty. `status` showed it as a voter too, since its earlier member was still listed under the name.

**Fix.** `/readyz` also waits until the member has reached its floor and holds its place in a committed membership, and until the store
is refilled (`store/src/refill.rs`). The ledger forgets who had a lost copy, so a store that started empty or short waits until no file
is left that lacks copies and has none on it. A mark on its disk carries that over a restart, after which it would find nothing missing.
`status` shows a vote only when every member of that name has one.

**Cost.** A new or emptied store is not ready while any file waits for repair, though it answers questions meanwhile. A node that
starts with a ledger disk or a store folder that it cannot use is not ready either.

**Tests.** `every_disk_is_replaced_as_soon_as_the_last_node_is_ready_and_nothing_is_lost`, and
`a_new_disk_is_refilled_only_once_its_files_have_three_copies_even_across_a_restart`.
