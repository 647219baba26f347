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
