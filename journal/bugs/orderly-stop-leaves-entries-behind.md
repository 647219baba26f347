# A planned restore shut out the last entries of the query log, and a planned restart named a loss

**Found by** an independent test of the latest fixes, run by a model, and by the project's own list of known bugs (K269).

**How it showed.** An operator stopped every node with SIGTERM. A restore then lacked the entries of about the last 20 seconds, which were on the old disks. If the nodes were started again instead, nothing was missing, but the log named a possible loss for good.
So every upgrade left such a notice, and a real loss could not be told from it.

**Cause.** To the query log, a stop was the same as a kill.

**Fix.** A stopping node archives its own streams. It then leaves one note in the archive and on its disk, and the next process takes the archive's away. [The internals](../../docs/internals/query-log.md#an-orderly-stop) have the steps.

A note at a clean stop had been [rejected before](restart-hides-older-disks.md), since an image of the stopped node has the note too. That is why it has a twin in the archive, which can be used only once.
One hole was left in my first design. A process that cannot reach the archive would serve, its disk would go back, and the next process would find both notes. So I had a spool with a note keep nothing until the twin was gone.

An independent test of that fix, run by a model, broke it twice within ten minutes. Three of four voters no longer answered without the archive, since one was such a spool. And disks and an archive that were copied after a stop passed for the newest, although `set-archive` was told that they were older.
Now every spool keeps what it is given, and the notes count only if all restarted nodes have one. A hidden loss then needs most voters to be restarted, each cut from the archive, and all put back to images of their stops. `--accept-older-copy` deletes the notes.

| Also considered | Why not |
|---|---|
| No notice after a restore, if every node has left its note | A copy of the archive from that stop has the notes too, and the cluster may have run for a year since |
| `restore` refuses while marks show entries that are not archived | Nearly every real disaster leaves such marks, so the usual command would need an option |
| Every new process keeps nothing until it has reached the archive | Nodes could not be restarted during an outage of the archive |

**Cost.** A stop takes one round longer, and up to the limit of 26 s if the archive hangs. I first skipped the round if the archive had a problem, and a model's review showed that one slow request was enough for that. If disks and archive are all put back to a stop, and no command is told, the log no longer names that time. The guarantees already leave that fault out.

**What stays.** Nodes that were killed together still name the time, and so does a restore. Their disks and the archive then look exactly as they would after a real loss, so no fix is possible. Both notices say which event they are about.

**Tests.** Those of `query-log/tests/log/closing.rs`, and `a_cluster_that_stops_in_good_order_archives_its_entries_and_names_no_loss_when_it_is_back`.
