# A restore forgot a dispute of checkpoints

**Found by** an independent test that followed up leads about backups, run by a model. It reported `restore-certifies-disputed-blocks`
and `restore-never-ends-after-dispute`.

**How it showed.** The chain's key had signed two histories, and the cluster refused the blocks from the dispute on. Restored on the
branch that it had stored, it certified and signed them. Restored on the other branch, it answered 503 for ever, even below the dispute.

**Cause.** A backup had no place for the two checkpoints, and named W as the block to get back to, though W was disputed.

**Fix.** A genesis carries the conflict, and names the last undisputed checkpoint as `issued`. A conflict still freezes W, but a restored
cluster may first get back to `issued` (`State::watermark_limit`), on either branch. `restore --dispute-resolved` leaves the conflict
out, for when the chain's operator has said which branch stands. Without it the users, versions and query log could never leave a
frozen cluster.

**What I first got wrong.** I took `issued` from the ledger's own checkpoints. It keeps only those at the ends of segments, and the
tester's history was one segment: the restored cluster kept the dispute, and certified nothing at all. The backup now reads the
checkpoint from the page of records. I also thought of naming only a height, but the hash is what keeps a third branch from giving other
answers below the dispute.

A backup that 0.3.0 took during a dispute has no trace of it, so the changelog asks for a new one.

**Tests.** `a_dispute_of_checkpoints_outlives_a_restore`, which fails on 0.3.0, and
`a_restored_ledger_keeps_the_dispute_and_certifies_what_lies_below_it_on_either_branch`.
