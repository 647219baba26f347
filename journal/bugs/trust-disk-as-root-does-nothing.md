# Run by root, `trust-disk` did nothing

**Found by** an independent test of the record, copies and the query log, run by a model.

**How it showed.** Nodes ran as a service user, on copied folders. Root ran `trust-disk --accept-loss`, which exited 0, and they went on waiting.

**Cause.** The note of the folder's origin was written for its owner only. The node could not read it, and took that for a copy.

**Fix.** Run by root, `trust-disk` and `resolve-conflict` act as the owner of the member's log. And a note that cannot be read, as for a lack of files,
no longer has the anchor that it names replaced.

**Test.** `what_root_writes_in_a_members_folder_belongs_to_the_member`. It shows the fault only when root runs it.
