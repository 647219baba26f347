# Rejecting certificates of two histories

**Problem.** `verify a.json b.json` accepted two certificates that gave one block two hashes. Only `--one-log` compared files, and it also rejects
honest ones whose logs have different sizes and no link. A loop that certified 1,202 funds crossed a checkpoint and failed it.

| Option | Why not |
|---|---|
| Make `--one-log` the default | It rejects honest files made at different W |
| Compare the bounds' hashes and roots of equal size | It misses neighbouring blocks, and a subtree that one file gives whole and another in parts |
| Put more hashes in each certificate | No fixed number is enough. The later file is made without knowing the earlier, whose last block may be the only one that differs |
| **Pool every hash that the files give, by the blocks that it covers** | Chosen |

An RFC 6962 subtree's hash depends only on its blocks, so proofs of different logs can be compared node by node. The check is linear in the files,
needs no new member, and works on certificates of every release.

**What it cannot do.** A certificate of block 310 in a log of 320, and one of block 900 in a log of 1,024 that parted at 300, have no hash in common
after the fork. They pass, and the last line says that nothing shows them to be of one history. A link shows the conflict, and `--replay` cannot accept both.
`a_link_shows_a_conflict_that_two_files_alone_cannot` keeps that case. `certify --log-size` lets a batch pass `--one-log` with no links.

An independent test, run by a model, paired eight certificates of each of two histories that part at block 300, in logs of 320 to 1,280 blocks.
32 of the 64 pairs passed, among them block 310 of 320 with block 400 of 448. No pair of one block or of one size did. A reader cannot tell those 32
from honest pairs, so a default that stopped them would stop honest certificates of different W too.

## The dispute

It is one more kind of signed file, so `verify` takes it among the others. Two checkpoints of one height would need no signature of the cluster.
But the ledger also records a lower checkpoint that a higher one does not descend from, and it does not keep the headers that would prove that.
Unsigned, anyone could make such a "dispute" of two honest checkpoints. So the verdict calls the first kind proved and the second attested.

It rejects what the cluster would now refuse to certify, of either history, since no reader can tell which will stand.

**Wrong guess.** I first gave a dispute the log of the undisputed blocks. The test that re-signs every change showed that nothing bound that root. It now has the empty log.
