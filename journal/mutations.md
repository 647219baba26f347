# Showing that the checks can fail

A test that has never failed may be testing nothing. So each safeguard was removed in turn, as a patch in
[mutations/](../mutations/README.md), which lists the tests that catch each.

Patches were chosen over feature flags or environment switches, so that the product holds no way to turn a safeguard off.
The price is a rebuild for each, and that they go stale: one did within twenty minutes, when the rollback moved into a
function of its own. The script runs each test unchanged first, and counts only a test that ran and failed, so a patch
that no longer compiles cannot pass for a catch.

## What nothing caught

**Any missing sync.** Every fault until then killed processes, and the kernel keeps a killed process's writes. Now each node
runs on its own ext4 image. All are frozen, their file systems are shut down without flushing data or journal, and they
restart with the sources gone. The unchanged system passed. Without the store's sync, `check` found damaged copies after the
first cut. Without the log's, the ledger never found a leader again.

The mount is made inside each node's own mount namespace, so it cannot outlive the process. That was tried by killing the
test with SIGKILL: no loop device remained. The shutdown is aimed at a file that exists only inside the image, because the same
call on an unmounted folder would stop the machine's own disk.

The log's sync is removed by a storage backend that ignores it. Every write is still made, so the patch changes nothing that a
killed process could show.

**Three parts of the restart rule.** The model showed all four to be needed. In the real code, all 29 cluster tests still passed
with part 1, 2 or 3 removed, and one failed without the floor. Those three matter only when a message is delayed across a restart, which
those tests cannot arrange. Four tests now run one real member and play the rest.

**The tip owner's rollback, end to end.** The 30-block fork test passed with it removed. The tip owner simply stuck, and two
checkpoints later the handover to backfill replaced the orphans. Every certified answer was right, only late, and the test has no
limit on time. The tests in one process did catch it. A new end-to-end test requires an orphan to be replaced before its height
settles.

## What was caught only just

- Without fencing, the simulation failed on only two of its default seeds. A stale commit usually overlaps its successor's
  and is refused for that. The end-to-end test failed because it never saw a refusal counted, not because of a wrong answer.
- With all three content checks gone, the simulation failed because it named a gap wrongly.
- Syncs of folders are still shown by nothing. ext4 makes a new file's name durable with the file.

## Found by reading the trusted core beside it

Both were shown by a failing test and then fixed.

- The tip settled as far as the *highest* checkpoint that signed it, and passed over a lower one that contradicted it. A chain that
  signed two histories could so be certified with no conflict raised.
- The handover to backfill dropped all of the tip's segments, even whole signed windows above a gap. The harness could not see it,
  as it counts only the records of blocks that were settled when it began.

All 22 patches were later run in one pass, at `4d23a83`. Every named test passed unchanged and failed under its patch. It took 40
minutes on a shared machine, with the dependencies already built.

## The run after 0.3.0

All 57 patches were run on the code of `f9668d8`, and each was caught: every test that a patch names passed unchanged and failed under
it. None was left out. A model read each failure's message, to see that it fits the safeguard and is no accident of a busy machine.
Two runs side by side took about 40 minutes each, at a load of 40 to 280 on 32 cores.

- Four patches are new: `admin-overtaken`, `admin-removed`, `backup-checksum` and `sync-query-log`.
- `index-omitted` was stale. Its filter had come to match two tests, and the script wants exactly one. It was mended before the run.
- Of the simulation's 24 default seeds, 4 failed without fencing, 5 without either rollback, and 18 without the content checks.
- Some catches are only a wait that runs out. On node processes those are `fencing`, `content-everywhere`, `rollback-tip` and `sync-log`,
  whose ledger never gets a quorum again. In one process they are `mirror-lineage`, `restart-5-grace`, `restart-conflict-compare`,
  `restart-conflict-witness`, `rollback-tip` and `sync-no-room`.
- The three syncs of folders are now caught, in a trace of system calls.

Consensus and the query log changed meanwhile, so 13 were run again on the code of `140442f`, and caught: `sync-query-log`, `read-local`, the
three `read-voters-` patches, `restart-rule` and the numbered `restart-` patches but `restart-5-grace`.

`sync-query-log` removes the sync. No patch keeps the sync and lets the answer go ahead of it, as 0.3.0 did. The other fixes since 0.3.0
have no patch either.
