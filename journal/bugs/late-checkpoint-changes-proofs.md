# A late checkpoint changed a certificate's proofs

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** An endpoint served one checkpoint with a bad signature until the next had settled. The same bound,
versions and `log_size` linked to the later checkpoint at first, and to the earlier one afterwards.

**Cause.** W does not wait for each checkpoint, and the proof went to the first that was known at the time.

**What was weighed.** Never taking a late checkpoint keeps one cluster's proofs the same, but a restore or a refetch would
bring it back, and merges wait for it. Linking to the end of the log is always possible, but takes 160 bytes for each block
on the way.

**Fix.** A proof goes to the first checkpoint that it can, or the call is `unavailable` until that one is served. The watcher
used to give up on a missing checkpoint after eight more, which would have made the refusal permanent. It now asks for older
ones at each new checkpoint.

**Cost.** While no endpoint serves a checkpoint, the 64 blocks under it get no certificate, though they are answered. No new
cluster could backfill them either. The script that showed the bug expects a certificate in that time, so it was adapted to
accept the refusal, and to require the certificate afterwards. An independent test, run by a model, then wrote and ran an adapted
script of its own. That allows only a refusal which names the checkpoint, and requires a file that never changes. It shows the bug
on 0.3.0 and passes with the fix, also after 12 more checkpoints and a restart of every node.

**Test.** `a_checkpoint_that_comes_late_changes_no_certificate`. It was seen to fail, since the checkpoint was never asked for again.
