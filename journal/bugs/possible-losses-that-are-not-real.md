# The query log names possible losses that are not real (no fix is possible)

**Found by** the project's own tests, which keep the three cases as known issues.

Questions must be answered while the archive is away and one node is down. So an answer can rest on two disks alone. In each case below there is a second history, with one more answer, that leaves the same bytes everywhere else.

| Case | The second history |
|---|---|
| Most voters lose their disks while idle | They lost their links to the archive and the other nodes, answered once, and then lost their disks |
| A writer and one holder are lost, and the third has every entry | The two synced one more line, whose batch had not yet reached the third |
| A restore, though all was archived | The old cluster answered once more while the archive was away |

A log that kept quiet in the first would hide a real loss in the second. Only an answer that waits for the archive could tell them apart, and that would break the promise above.
The log calls these losses possible, and `backup` does not fail for that of a restore.

The same promise is why some refusals have no entry: a node that cannot write the log must still say so.

## A fourth case: every node is killed, and every entry is there

An independent script, `older-ledger-deletes-kept-log`, kills all five nodes with SIGKILL, starts them again, and demands that no loss is named. It cannot be met, for the same reason. Take two histories that are alike until the last round.

| | The script's | The other |
|---|---|---|
| After the last round | Nothing is asked | The disks are imaged. The archive stops answering. A question is answered, as promised, and synced on three disks |
| Then | Every process is killed | Every process is killed, and the disks are put back to their images |
| What the next start finds | The disks and the archive as of the last round | The same bytes |

The next start sees only those bytes, so it must say the same of both. The second has lost an answered question, and `the_time_is_named_if_every_disk_goes_back_while_the_archive_is_out_of_reach` demands that it is named.
Being put back to a copy is no remote case either: the script itself does it to the ledgers' folders.

| Way out | Why not |
|---|---|
| A note in the archive at an orderly stop, withdrawn before the next answer | It could spare a planned restart the alarm. But a killed process writes none, so the script would still fail |
| A lease: an idle node tells the archive that it is idle, and answers only after it has withdrawn that | It works, but the first question of an outage could not be answered |
| Narrow the period by a heartbeat in the archive | The period gets shorter, and is still named. An idle cluster would write for ever |

So the script keeps [its patch](../patches/older-ledger-deletes-kept-log.patch), which leaves out this one kind of loss and still demands every entry.
