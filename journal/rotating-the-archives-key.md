# Why a rotation gives the archive no new key

**Problem.** Every node has `archive.key`, and nothing changes it. So [a removed node](bugs/removed-nodes-keys-stay-valid.md) can read whatever is archived later, for as long as it can reach the archive.
We tried to have `rotate-credentials` put new objects under a new key, on the condition that every earlier archive and backup still opens. That condition cannot be met for a query node, so the bug stays open.

## The design

- `archive.key` becomes a ring. The newest key seals, and a reader tries them from the newest back. No stored object changes.
- The first key goes on hashing the record's entries and naming the archive in its marker, so positions and backups keep their meaning.
- The three steps of `rotate-credentials` fit as they are. The first hands the new key out for reading, and the second has nodes seal with it.

## What was tried

We built the ring in a copy of the crate `archive`, in about 15 lines. One test wrote an object, a pack and an entry of a log before a rotation, and one of each after it. The steps of `rotate-credentials` and `restore` were not built.

| Reader | What was written before | What was written after |
|---|---|---|
| With the ring | Opens | Opens |
| With the first key alone | Opens | Is called damaged, though `check` of the archive passes |

So the encryption is the easy part. The second row has a trap: `Log::mend` under the first key replaced a sound new entry, which it took for rot.
A node that had missed the new key could thus destroy part of the record. The marker would have to name the newest key before anything is sealed with it, so that such a reader is refused.

## What stands in the way

A restore needs only a backup, or only `wrapping.key`. A query node has `wrapping.key`, and it is query nodes that write backups.
So whatever opens the later objects for the holder of an earlier backup also opens them for a removed query node. No choice of keys can tell the two apart. By default every node is a query node.

| Way out | Shuts out | Why it was not taken |
|---|---|---|
| Draw the new key at random | Every removed node | The saved `wrapping.key` and all earlier backups stop restoring the cluster. An operator who rotates, saves nothing new and then loses the cluster would lose every change since the last backup, and the query log. |
| Derive it from `wrapping.key` and a counter | Only nodes that never had the query role | It does nothing for a default cluster, and would look like protection. |
| A recovery key that no node gets, under which each new key is kept in the archive | Every removed node | It is the right design for a new cluster. But an existing one has no such key, and a backup would no longer be enough by itself. |

The first trades a leak that an operator can stop, by ending the node's access to the archive, for a loss that nobody can undo.
None of the three would keep a removed node that can still write to the archive from forging objects under the first key.

**Test.** `known_issue_a_removed_nodes_key_opens_what_is_archived_after_a_rotation`.
