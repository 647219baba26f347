# Three tests and a fault failed on a busy machine

**Found by** the project's own test runs on an overloaded machine. The product was right in each.

| What failed | Provoked by | Cause | Fix |
|---|---|---|---|
| The two tests of late checkpoints | Pausing every node for 6 s | Only the tip can do without a checkpoint. It fell behind, so backfill got the blocks, listed them as a gap, and waited for the very checkpoint that the test held back | The test waits for W to pass the checkpoint or for that gap, and after a gap tries a later checkpoint |
| `a_forking_tip_is_covered_as_it_settles_and_its_runs_stay_few` | Three copies and three busy loops on one core: two copies failed | The chain went on at 100 blocks a second, so runs came faster than they were merged | The source is down during each merge. The test still demands four runs at most |
| The fault `withhold` | The nodes on one core beside 250 busy loops | The hold lasted 5 to 7 s by the clock, and ended before the events were listed | Until they are, the longest wait of any one thread for a core is added |
| The same | The whole scenario on one core beside 110 busy loops | The block was mined before the call to withhold its events had returned, which ended the run | It tries another block |

The second test of late checkpoints also let the source choose which checkpoint to dispute, and that could be one that the cluster had not seen. It now names one. I found this by reading.

**A way not taken.** Holding the events until they are listed, however long that takes, would
[excuse a silent majority](withholding-excuses-a-sound-majority.md) again. With every node paused during the hold, the run still fails.

The first version added up the waits of a node's threads. An independent review, run by a model, measured that sum growing faster than the clock on a busy machine, so
that any listing within 240 s passed. One thread's wait cannot outrun the clock, and is near zero on an idle machine.

**Cost.** On a busy machine `withhold` allows a listing that much longer.

**Tests.** These themselves. Each passed under its provocation, `withhold` in its first version.
