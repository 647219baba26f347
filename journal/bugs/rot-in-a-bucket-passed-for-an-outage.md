# An object that rotted in the bucket was taken for an outage

**Found by** an independent test of the data path, run by a model.

**How it showed.** One bit flipped on MinIO's own disk. In a pack, it left certified blocks unreadable, with no gap. In the record's newest entry it stopped W for good.
In an earlier entry it showed nowhere, until `restore` failed.

**Cause.** MinIO checks its own bytes, and gives 503 for such an object or breaks off its body. Every failed download counted as "cannot be reached", and only damage starts a repair.
Our own tests had altered objects in ways that made the store serve the wrong bytes.

| Option | |
|---|---|
| Know each store's error for rot | A body that breaks off has no code, and each store has its own words |
| Count failures in each reader | Packs, the record, the query log and `restore` would each need it, and `check` reads an object only once |
| **Decide within the download** | Every reader gets the verdict that it already knows how to handle |

**Fix.** After a failed download the node reads the archive's marker, and tries again. An object that has failed for 5 s, with the marker read after each failure, is damaged.
For the marker itself, the probe's object is read instead.

Time-outs, refusals of access and requests to slow down are left out. A narrow link times out on large objects only, and a policy or a limit on the rate can apply to one prefix.
Each would have made all of history count as lost.

**Cost.** A read of such an object takes 5 s to fail. In an outage, each failed read makes one more request. A fault that hits some objects for over 5 s causes a needless
upload, or a new start of the record. A pack that comes right counts again.

[That verdict was later found too strong](passing-failure-passed-for-damage.md), and now only starts repairs that lose nothing.

**Tests.** `an_object_that_keeps_failing_while_others_are_read_is_neither_damaged_nor_absent`, `an_object_that_fails_briefly_or_is_forbidden_throttled_or_slow_is_not_damaged` and
`a_pack_that_the_bucket_will_not_serve_is_uploaded_again`.
