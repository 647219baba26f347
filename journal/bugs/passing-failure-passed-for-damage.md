# Five seconds of 503 passed for damage, or for absence

**Found by** a search of outside services' behaviour, run by a model.

**How it showed.** A bucket gave `503 ServiceUnavailable` for one sound entry of the record. `restore` called it damaged, and offered `--accept-loss`.

**Cause.** [The fix for rot](rot-in-a-bucket-passed-for-an-outage.md) gave such an object to its reader as empty, so that every reader would take it for damaged. But a dozen readers go on
past damage. By reading, the same failure could also:

- make `owner` absent, which is what fences a replaced cluster,
- make a roll call's answer silence, so that a live cluster was taken over,
- free a rehearsal's packs for collection,
- let a mending overwrite a sound entry,
- make `check` report a sound pack as damaged, and its blocks as lost.

Apart from that, `restore` went on without the last checkpoint below a dispute, whatever the reason that its page could not be read.

| Option | |
|---|---|
| Except more codes, as `SlowDown` is | MinIO gives 503 for rot too, and a body that breaks off has no code |
| Wait longer | Any time can be outlasted, and `owner` would still read as absent |
| **An error of its own** | Every reader fails by default, and those that lose nothing by going on say so |

**Fix.** `Error::Unreadable`. The leader still starts the record anew after such an entry, since it has the content and overwrites nothing. A pack's files are tried again for a minute before
they are reported, and count again if they come right.

**Cost.** Rot in a pack is mended a minute later. Rot in the record's last entry of a stopped cluster, or in `owner`, now waits for the operator, who replaces the object with an empty one.
The message says so.

The first full run of the checks failed in `in_a_bucket::a_restore_refuses_to_shut_out…`, which rots MinIO's own files. The restore was still refused, but with the new message, which that test now expects of a bucket.
Its twin on a folder still shows that damaged packs are counted.

**Tests.** `an_object_that_keeps_failing_while_others_are_read_is_neither_damaged_nor_absent`, `an_answer_to_a_roll_call_that_cannot_be_read_does_not_pass_for_silence`,
`a_pack_that_the_bucket_does_not_serve_for_a_while_is_not_called_damaged` and `an_object_that_cannot_be_read_is_neither_damage_nor_absence`.
