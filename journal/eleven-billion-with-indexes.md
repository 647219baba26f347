# The full chain with the locator and a million contracts

**Problem.** The locator, the page-local format, the marks and the copy sets were each measured alone, on one busy machine and at a few
tens of millions of events. The earlier full runs had 20,000 contracts of each kind, which hid whatever grows with the number of tokens.
These are the first runs of all of it together. Each figure is one run, on virtual machines.

## One machine

Three nodes on 8 cores, `uneven` with 100M events and seed 5.

| Commit | Thousand events per CPU-second | Bytes an event |
|---|---|---|
| 0.2.0 | 783, 760 | 48.6 |
| 90ef19e | 768, 760, 836 | 62.5 |
| The same, with the allocator keeping freed memory for 10 s | 903 | 62.5 |
| a70324d, which has a change of that kind | 906 | 62.5 |

At 60M events with a million contracts and 200M accounts, 0.2.0 gave 753 at 54.9 bytes, and 90ef19e 684 at 69.4.

The goal was 1.5 times. Sealing did get some 150 ns cheaper, but the locator and the marks took
most of that, and a quarter more bytes are hashed, encrypted, sent and synced three times. At 90ef19e the backfill threads took 870 ns an
event, of which the kernel had 232, and the copies' threads 317. The run had 2.3M page faults, which led to the allocator.

The gain did not hold on 32 cores and a new seed. In three alternating runs 5f9d8e7 had 0.89 times the median of 0.2.0, within its range, and took a third
longer, outside it. It made 453, 444 and 491 thousand events per CPU-second, against 612, 452 and 510. That host was noisy, and one disk took all three
copies, so bytes count for more there. We did not profile it. With one run at 1.17 and three at 0.89, no gain per CPU-second is shown.

## 32 workers: one keeper was too few

960M events, a million contracts, 32 workers of 4 cores, five members that neither work nor store.

| Commit | W covers history | All funds answered | Bytes an event |
|---|---|---|---|
| 0.2.0 | 24.3 s | 29.5 s | 56.1 |
| a70324d | 33.9 s | 68 s | 70.5 |
| 5f9d8e7 | 30.8 s | 34.8 s | 70.0 |

At a70324d every question got `not_ready` for half a minute after W had arrived. An answer's marks need the [lists of emitters](index-costs.md)
through its block, and one node merged them for all. It could not keep up with 32 writers. No run on one machine could have shown that,
since there the writers and the keeper slow down together.

The lists are now cut into 16 sections by the contract's last byte, each with a keeper of its own. That was the only remedy tried.

So between machines too this version is slower than 0.2.0. A worker's cores went to backfill (28%), the tunnel (17%)
and copies (12%), and were idle for 22%. We take the causes to be the added bytes and the [copy sets](copy-sets.md), which tie a writer to two
partners and cost 7 to 15% in the model. They were not measured apart.

## 100 workers

Commit 5f9d8e7 and seed 270106. There were 100 workers of 4 cores, 32 more stores and 5 members. W covered history after 112 s, and all funds were right after 122 s, at 68.7 bytes an event.
[The next run](eleven-billion-again.md) has this one's answers beside its own. Times are from the
nodes' start. The harness's own clock began 10.4 s later, since it loads the oracle first, and so printed 101, 112 and 114 s.

| Second | Billion events stored | Files short of a copy | |
|---|---|---|---|
| 15 | 1.0 | 0 | Ten workers are paused, until 35 |
| 31 | 2.6 | 1,796 | |
| 44 | 3.9 | 0 | The leader was killed at 40 |
| 57 | 5.4 | 962 | A machine was destroyed at 53 |
| 76 | 7.5 | 967 | |
| 108 | 11.0 | 400 | |
| 129 | 11.0 | 0 | |

The rate was 100 to 125M events a second throughout, so the faults cost little: 90 s needs a higher rate, not quicker recovery. 129 commits were fenced.
The destroyed machine's files had three copies again after about 70 s, where rings took 34. Unlike the earlier full runs, this one had no
withheld event and no questions during the backfill, so its 122 s flatter it beside their 147 s.

### What the questions showed

- **Look-ups are slow just after a backfill.** The locator's benchmark said that 750 runs cost 7 ms a look-up, so we let merging wait. In the
  minute after the backfill, 100 wallets a second had a p99 of 1.8 s. Five minutes later it was 129 ms, and 174 ms after a cold restart. We blame
  the unmerged runs or the merge itself, and did not separate the two: the status does not show that a merge is owed.
- **Funds' p99 is no better than before**: 173 and 349 ms. At a million contracts the largest funds have hundreds of thousands of tokens, and the
  skewed load asks for them whole. We suspect that small answers wait behind those on a query node's four cores. It was not profiled.
- **A giant import is slow.** 40,000 wallets are on most pages, so the locator spares nothing, and the first answer took 51 s. Its patch was
  one task in the backlog, with one worker busy and the others idle, and had not ended after five minutes. Cutting it by span is the next step.
- Two of 28 scans beside the funds' load got no answer. The harness does not keep the reason.

## Two failures that only the whole suite showed

Two branches each passed alone. One made a member start from the released format's empty state and convert it. The other had the conversion note the last
epoch of that format. Together, a new cluster's members had `Some(0)` where a mirror that began from nothing had `None`. No segment has epoch 0, so
no answer changed, but three tests of equal states failed. The conversion now notes nothing if there was no epoch.

A placement test failed once under load, with the writer's copy dropped. Its disk had counted as slow for a moment, so it was tried last and listed
last, and repair drops the last. The writer's copy is now always listed first.
