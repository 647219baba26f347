# Slow stores were asked for whole pages, which made them slower

**Found by** an independent test under load, run by a model. It traced what a benchmark at 11 billion events had shown: wallet
questions that timed out while many funds were imported.

**How it showed.** Three stores shared one core, and 150 new funds were asked about. Some questions about wallets got no answer in
10 s, and the nodes sent three times the size of all files.

**Cause.** Work on a file goes to its holders in turn, to the next whenever one is silent. After the third, the asker did the work
itself, and so fetched the pages from the same three. Two things brought that about sooner. Only the latest call's silence counted,
even if an earlier holder was working again. And a store that had been silent for 120 ms on any call was not asked at all, even
for a scan that would wait 1.5 s.

**Fix.** The next holder is asked only when every call under way for that work is silent. A stalled holder is asked last, and counts
as stalled only for the kinds of work that would not wait so long. The asker does the work itself once every holder has failed,
or all have been silent for 5 s. [Calls that nobody waits for](calls-outlive-their-questions.md) stop, which takes more load off.

**A wrong guess.** SQL's search of a single page was also made to wait for a holder that shows signs of life. A test with a stalled
disk then hung, so it still fetches that one page after 100 ms.

**Cost.** A question whose file has all its holders paused is refused about 5 s later than before. An asker with idle cores no longer
takes work off stores that lack them.

**Measured.** With debug builds on an overloaded machine, 13% to 98% of the wallet questions still timed out, and so the fix looked doubtful. An
independent test then ran release builds alternately, three times each. Of about 330 questions, 11, 25 and 0 went unanswered before the fix, and 1, 0 and 0
after it. The nodes sent 2.6 to 4.2 GiB before, and 77 to 225 MiB after. It was not run again at 11 billion events.

**Test.** `a_scan_whose_holders_are_all_slow_stays_with_them`.

## Again in 0.6.0: too many scans computed at once

**How it showed.** In the same test, the nodes now sent little, but the median question about a wallet took seconds.

**Cause.** Each scan that is not a look-up has a thread at niceness 10, and their number was bounded only for memory and for reads. An independent test counted about 65 runnable on the stores' core.
Each has a tenth of a look-up's weight, so together they outweighed it sevenfold.

**Fix.** A scan takes one of as many permits as there are cores, for each stretch that it computes. It holds none while it waits for a disk, a peer or the archive.

| Rejected | Why |
|---|---|
| Fewer scans under way | A scan of the archive mostly waits, and needs dozens at once |
| Permits for upkeep too | A rollup's step can be long, and scans that questions wait for would queue behind it |
| Waiting for the permit as a future | The last permit could go to a step whose scan itself waits for one to be polled. So the thread waits |

**Measured** with debug builds, side by side on three cores each, twice.

| | Median | Unanswered in 10 s | New funds answered in 35 s |
|---|---|---|---|
| 0.6.0 | 3.16 and 4.31 s | 2 of 279, and 2 of 301 | 4 and 2 |
| With permits | 0.18 and 0.15 s | 1 of 347, and 1 of 315 | 2 and 1 |

**Cost.** On a starved core the scans get less, as the last column shows. One question in each run still went unanswered, and why was not traced. It was not measured on idle cores or with release builds.

**Test.** `all_scans_may_wait_at_once_but_only_one_for_each_core_computes`. Without the permit, 40 computed at once on four cores.
