# The query log's copies: a share of each disk, and no release without them

**Problem.** An independent test of 0.6.0 broke the log's copies on stores in three ways. [A round without a copy took the whole log](bugs/uncopied-round-takes-the-whole-log.md),
[the copies filled the stores](bugs/logs-copies-fill-the-stores.md), and [a new disk was ready without them](bugs/ready-before-the-logs-copies.md).
The copies had been added beside the store's own mechanism, with none of its rules for commits, room or readiness. So the first question was whether to delete them, and make the log ordinary files.

## Options

Only the last was built. The figures of the others are arithmetic, for a busy year of 1.6 million rounds.

| Option | For | Against |
|---|---|---|
| Each round is a file of the store, merged later | Placement, repair, drains and readiness are decided once | See below |
| The same, but only for rounds that are an hour old and merged | A few thousand files a year | The newest hour still needs copies before the spools let go. So both mechanisms stay, with a hand-over between them |
| Keep the spools until the merge | One mechanism for copies | An hour at 2,000 entries a second is 7 GB on each of three nodes, uncompressed. And all that is said below of the ledger |
| **Keep the copies apart, and give them the store's rules** | No stored format changes, and nothing is migrated | Room and readiness are decided twice |

Four things decided against ordinary files.

- **The ledger may be given up, and the log may not.** Only a commit makes a file exist. A conflict discards one ledger, a restore takes an earlier state, and collection then deletes what that does not list. Every other file can be made again from the chain.
  0.4.0 kept its log in such files, and lost it this way three times: [1](bugs/older-ledger-deletes-kept-log.md), [2](bugs/kept-ledger-loses-merged-log.md), [3](bugs/kept-ledger-hides-lost-log.md). `store/src/strays.rs` is what remains of that.
- **A round would need the leader and the record.** The manual promises that entries are archived without a leader. It would also add 4,300 commits a day to the record, and as many again to merge.
- **Room would not be decided once.** The store evicts by use, and never beside a folder. The log must give way by age, within a share, beside either. So the share is new code in both designs, and it is the largest part.
- **Every stored log would be migrated**, while the archive's rounds name each other by their present names.

## The rules

| Rule | Where |
|---|---|
| A spool lets go, and remembers a round, only once the stores have that round and all since the last one that it remembered | `collect/copying.rs` |
| If the spools lead nowhere, the stores' newest round does. A check joins whatever else it lists and does not reach | `collect/mod.rs`, `archived/mend.rs` |
| The copies take a tenth of a disk. The oldest give way, after the archive's were read | `archived/share.rs` |
| A store compares before it is ready | `archived/refill.rs` |
| One user could fill the log's room in an hour at the soonest, and in thirty days with long texts | `allowance/` |

## Smaller choices

- **No stored horizon.** My first plan had each store remember the name below which it keeps nothing. But 0.6.0 named a day's pieces at random, and a log that begins again reuses low numbers, so new objects could fall below it.
  A full store now compares an object's time with those of the copies that would have to go, and declines it unless it is newer. A comparison wastes one wave of downloads to learn that.
- **The oldest give way beside a folder too.** The alternatives were to stop W or to stop all questions.
- **A new round's copy may take half the reserve.** Otherwise a disk that is 93% full would keep every entry in its spool, which is larger, in the same reserve.
- **A round is still written while the stores refuse.** Waiting for them would break the promise of 60 s, and gain nothing.
- **Long texts are refused, not cut.** Cutting every statement at some length would let a user hide what was asked behind a long comment. So only the entry of a request that was refused is cut, and that request does not get its real error either.
- **Short texts were free**, since a limit on them is a limit on questions, and one program may rightly ask 2,000 a second, which is 10 GB a day. [That was wrong](bugs/short-questions-fill-the-logs-share.md), and they now have a wider allowance.
- **No merging of copies.** Each round takes at least 4 KiB, or 6.5 GB a busy year. Copying 32 at once was enough for now: see the figures in [the bug](bugs/ready-before-the-logs-copies.md).

## Wrong guesses

- A store that declined one object as too old was first passed over for the rest of the comparison. With eight transfers at once, an older object's refusal came before a newer one's turn, and the newer lost its second copy. The test showed
  copies of `1, 1, 0, 1, 0, 1, 1, 2, 2`, oldest first. A refusal now holds only for older names.
- The same test then failed in most runs, with the third newest piece short. I blamed writes that were under way, and made eviction wait for them, which was right and did not help.
  An old piece was taken if it was newer than the store's oldest copy. That was often a round of 4 KiB, so a newer piece had to go too. Now every copy that would go must be older.
- I meant to join every round that a store has and no reader reaches. But a comparison also copies a round that is about to lose its slot, and its pieces are then deleted. Joining it would name a false loss for good.
  So a lone round whose parent is in the log is left out.
- Holding the spools back is not enough if the archive loses a piece before its copy is made: the accounts say that those bytes are archived, so nobody would read them again. A round that finds such a hole now reads the spools from their start.

## What it leaves

- While no store takes copies but the spools take entries, each round carries the account of every stream that waits.

Two more gaps have been closed since: [a down store's part](bugs/down-store-leaves-one-copy-of-the-log.md), and [allowances across a restart](bugs/restart-renews-allowances.md).
