# A voter that has missed two starts needs the archive

**Found by** an expected failure of the project's own.

**How it showed.** One of three voters was down while the others were restarted twice. It came back during an outage of the archive, and waited. Questions got 503, since two voters cannot vouch without the archive.

**Cause.** A member gives up its log only for a history that is known to contain it. Without the archive, the only evidence was the founder's memory of the one generation before its own.

**Fix.** The ledger's state lists the last hundred generations that it went on from, each with its last entry. The list is made where a generation begins, so it is true of that state however it was founded.
It replaces the memory that founders handed to joiners. The model of the rule has the list too.

**Test.** `a_voter_that_missed_two_cold_starts_joins_without_the_archive`, which was the expected failure.

## Waits that stay

| Wait | Why no change is safe |
|---|---|
| With the archive gone, a bare majority answers nothing, and a stopped cluster does not start | Their disks may be images, or they may have been replaced. Only the archive, or more voters, can tell |
| The last entry of the record is damaged, and the cluster stopped while writing it | The entry may be a later generation's, with changes that no disk at hand has |
| A cluster from 0.4.0 has voters in two zones, and loses the larger | The rest is a minority. To prevent it, a node would have to take a role that its operator did not give it. `status` asks for that beforehand |

The record's entries also still grow without bound. A node that comes back from an image is checked against the entry that it remembers, however old. Deleting entries would need another witness for that, and was not tried.
