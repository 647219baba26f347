# What a restore and an upgrade leave open

These two come from the project's own record (K60 and K50), and were reasoned about, not seen.

**W and versions after a restore.** A restore is for when the ledger is gone. Whatever it issued after the backup is then known to nobody in the
new cluster: not how far W got, nor which numbers later versions had. So W may for a while be below one that a client has seen, and a number may
come to name other content.

Waiting for the chain's newest checkpoint would cover the first, if the chain had no gap. If it has one, the old cluster was answering below
it, and the new one would never answer. Skipping numbers would need a bound on how many were used. Neither makes an answer wrong: each names its
block and its versions' digests, a request may pin a digest, and [a cursor now does](cursor-names-too-little.md).

**The signing secret of 0.2.0.** Every node of that version had it in its ledger, and encrypting it now takes it off no disk. Only a new key helps,
and those who verify certificates must be given that key. A cluster that rotated by itself would start to issue certificates that they reject.
So it stays a step of that upgrade. A cluster that 0.3.0 or later founded or restored never had its secret in the clear.

**Review.** I had called both impossible to fix. An independent review by a model found them to be choices, so they stay open. A restore could wait
for the settled tip unless an operator says otherwise, and could put its own epoch into the versions' numbers. The same goes for `resolve-conflict`,
which I had left out. A cluster could refuse to sign with a secret of 0.2.0 until it is rotated. None of these is tried yet.
