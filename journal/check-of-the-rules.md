# Independent checks of the fixes to 0.6.0

Models that had not written the code tested it and reviewed its changed tests. The tests ran on a release build of 08606782, for about a quarter of an hour, so they covered far less than they set out to.

## Finds

Each was shown beside a control that passes. [The outcomes](outcomes.md#finds-in-the-fixes) say which are fixed. Paths are under `crates/`.

### 1. An export's `resume_after` makes a loader skip rows

Promise: "A loader that goes on after this block skips none"; null if the rows may stop at a block that the query does not name.
`select block,tx_index,event_index from transfers where ...` with `--format csv`, W = 447:

| WHERE | rows end at | resume_after | rows skipped | control |
|---|---|---|---|---|
| `block <= (select max(block) from mine) and block <= 447` (own table says 300; the second limit is the one that the refusal tells you to add) | 300 | 447 | 782 | `block <= 300`: 0 skipped |
| `(block,tx_index,event_index) <= (300,5,0)` | inside 300 | 300 | 4 | the same with OR: 299, 0 skipped |
| `block <= 400 and block_time < (select time from blocks where block = 300)` | 299 | 300 | 7 | without `block <= 400`: "not for resuming" |
| `row_number() ... <= 100` over `block <= 400` | 99 | 400 | 301 blocks | `limit`: "not for resuming" |


Cause: sql/src/watermark/ends.rs:47 counts a `cut` or `required` scan only if it has no limit at all (`tables[scan] == End::NONE`); `Limits::and` in conditions.rs also drops `required` once closed. For rows, desugar/conditions.rs:123 makes `block <= 300 and (block <> 300 or ...)`, and the `<>` records no end.

### 2. `reconcile --transactions` says `final: true`, and later blocks change its verdict (with a moving tip)
`--after 200 --at 290`, no `--until`; a row of 777 whose transfer comes in block 1100.
At W = 319: exit 1, agrees false, `not_on_chain`, final true, "The figures are final". At W = 1151, the same command: exit 0, agrees true, final true (or `wrong_period`, if the file has no row outside the period). Control: with `--until 300` it is the same both times.

Expected: final only with `--until` or `--period`, or when nothing later can bear on it.

Cause: query/src/bound.rs:106 looks only at `at`; server/src/http/reconcile/transactions.rs:66 reads through W and keeps that stamp.

### 3. A decimal comma is dropped if the thousands are set off by a no-break space or an apostrophe
Chain has 1699 GOLD. `fund,token,amount,note` / `Oak,GOLD,1<U+00A0>699,40` with `--unit tokens --at 400 --ignore-columns note`: read as 1699, and matched. The same for `1'699,40`; and under `as_of`, for `1<U+202F>699,400`, `1<U+00A0>699,400`, `1’699,400` and `1'699,400`.

Expected: the refusal that `1 699,40` (plain space) gets. Quoted, it is read as 1699.40 and is a break.

Cause: import/src/split.rs:43 splits the last group only at `.` and ` `, while number.rs takes the other separators.

### 4. Own tables: `--total-row drop` drops a real row and keeps the total
`no,name,amount` / `,Consolidated,650` / `1,A,100` / `2,B,200` / `3,C,350`. The refusal names only row C (3 = 1 + 2), never the first row. `drop` gives sum 950; expected 650, or a refusal that names both. Control: number C as 4, and it gives 650. The same with `decimals` 0, 6, 12, 18 (1200).

Cause: import/src/any_table/totals.rs:80 `find_map` stops at the last row and never tests the first.

### 5. Own tables: an exact last total is counted twice, with no refusal
`name,amount,year` / `A,1000000000000000000000000,2025` / `B,5,2025` / `All,1000000000000000000000005,2025` gives 2000000000000000000000010. Control: without `year` it is refused. Base units of 18 and 6 decimals can be 10^12 apart.

Cause: totals.rs:116 ignores terms below total/1e12, so it "only repeats one other figure".

### 6. SQL: `IS NOT DISTINCT FROM NULL` closes a table (with a moving tip)
`select f.wallet from funds f left join transfers t on t.recipient = f.wallet where f.fund = 'Oak' and t.block is not distinct from null`: final true with one row, later final true with none. `... group by rollup(block) having block is not distinct from null`: 960, then 1712, both final. Also when the NULL comes from VALUES in a join. Control: `is null` is so far.

Cause: sql/src/watermark/reach.rs:201 gives no ends for NULL, so reach stays `Ends` (line 66), and conditions.rs:166 closes the scan although this operator keeps NULL rows.

Added: A3 also holds for `reconcile --transactions`, which agrees, and both verifiers accept its certificate. A6 also holds for a prepared statement with a NULL parameter.

### 7. A rank by a period is answered

Both reviews found that `dense_rank() over (order by time::date)` with a filter is "the first N days", which 0.6.0 refused and the third rule still should.

### 8. Guessed text can still be ordered

The tester noted in passing that a column which `USING` or `INTERSECT` makes is sorted as text, if the other side comes first. That was not written up with a control.

### 9. A restore with a backup can reuse a version's number

Take a backup and a copy of the archive, import funds, put the copy back at the archive's own path, and restore with that backup. It exits 0, and the next import gives fund list 2 other content. With no backup, versions skip.

Cause: `setup/src/restore.rs:193` lets the backup vouch for that archive. Skipping in every restore should mend it.

### 10. One analyst fills the query log's share with short questions

On disks of 64 MiB, statements of 435 random characters filled it in 23 to 59 s, and none was refused. Compressible ones did not. W went on, and `status` said so. When the archive was then lost, one run lacked 4,858 of 39,306 entries,
all named as losses, and another lacked none.

Cause: `query-log/src/allowance.rs` leaves 256 compressed bytes of each request uncounted. [That was a choice](query-log-copies.md#smaller-choices), but the promise was that no user can fill the share quickly. [It is fixed](bugs/short-questions-fill-the-logs-share.md).

## What held

- All 1,625 questions kept their entries through five scenarios: repeated loss of the archive, its going back, the loss of a zone, disks replaced in turn, and an upgrade from 0.6.0.
- Three restores and one `set-archive` lost nothing to passing 503s. Additions were held and removals were not, and waiting changes survived an upgrade. Refused and unknown chains behaved as documented in `init`, `demo` and `signer`.
- About 90 other forms of SQL and 17 prepared executions gave no wrong `final`. 420 frames of intervals matched PostgreSQL, and 193 others a count by brute force. 46 orderings of guessed text were refused.
- 70 books and 50 files of transactions, by wallet or summed, matched the tester's own oracle. So did 30 cases of netting, and the threshold's boundary.
- 165 certificates and a package passed both verifiers, with equal counts of negative balances. 626 movements had unique and stable keys.

Not tried: the console, workbooks, Parquet's metadata, wide queries, `period diff`, forged or earlier certificates, receipts and repeats, a removed node's keys, sign-outs, disputes, moving the archive, and the allowance for long statements.

## The scripts of earlier faults

On that build, with the patches in `patches/` that still apply, 271 of 279 said `kept`.

| Script | Verdict |
|---|---|
| `duckdb-orders-amounts-as-text` | BUG. [It has no fix](bugs/duckdb-orders-amounts-as-text.md) |
| `slow-syncs-everywhere-stop-reads`, `unknown-rate-limit-starves-w`, `short-list-of-receipts-stops-w` | BUG. These stalls have not been worked on |
| `restore-strands-an-upgrades-history`, `k101-half-undone-upgrade`, `restore-during-upgrade-drops-the-old-log` | Not run, for want of a build of 0.4.0 |
| `repeat-hides-removed-wallets` | Its set-up failed on a new field of `/v1/funds`, which is now left out where it adds nothing. It was not run again |

Two recorded loads of 150 s, with seeds 701091 and 701092, sent 27,547 requests through 61 faults of nodes, disks, zones, the archive and the chain. Their checker first raised 338 alarms, all for repeats of a question that differed
in `final`. With `load-final.patch` it raised none. The load's four patches have since become [one](patches/load.patch).

## What the reviews found in the tests

No check is dropped from CI, nothing in `tests/stored` changed, and every patch applies and would catch its fault. These were looser or weaker than they should be. No stricter test has shown a fault of the product.

| Where | What was loose | Now |
|---|---|---|
| `end_to_end/transactions/planted.rs` | Errors in day books passed on the refusal for netting, if the trial stated none | Every error must also give breaks under its books' true options and a threshold |
| The same | Every wallet was funded, so no trial met a negative balance | One fund is unfunded. Its rounded balances and its small errors are breaks. Its rounded transfers still match, as the manual says |
| `end_to_end/stored.rs`, `stored/whole.rs` | A certificate that gained marks had its `format` nulled on both sides, and `again.json` was not verified. Any new warning passed | The format is asserted, the file is verified, and stored warnings must be equal |
| `checker/judge_history.py` | `final` was left out of repeats of every kind, and judged for only four | The promise `finality` demands it of every question, page and interface. Repeats of SQL are compared with it |
| `checker/judge_answers.py`, `load-so-far-and-ends.patch` | A file that named only its bound passed. The patch set `so_far` on every PostgreSQL connection | The last block is demanded, and `so_far` is set for two queries |
| `load-final.patch` | It passed an answer with no `final` | It demands the field, on every page |
| The patches of `query-log-takes-the-reserve`, `distinct-on-misorders-intervals`, `guessed-unit…` and `item-ids…` | They could pass on an unrelated refusal | Three demand the cause, and the fourth an answer. All say `kept` |
| `evidence/tests/evidence/world.rs` | The tests of tampering and replay ran only under the comparison's second version | They run under the third too, in both verifiers |
| `.ci/suites.py` | Every node behaved as on two cores | The scenario `disks` has eight |
| The same | More tests keep their folders in memory | **Open.** Give a disk to the ignored end-to-end tests |

The stricter checks showed two cautious answers. A provisional export names its bound, whatever its limits. And a limit on the column of `left join ... using (block)` ends an export's rows, but leaves the answer "so far".

The load's two patches were tried on a debug build, without the load's firewall: 45 s with seven kills, and 50 s with no fault. They raised no alarm in the end, and caught a removed `final` and files that named only their bound.
The second run had 26 alarms of F3, all for a `period close` that got `not_ready` while a new ABI's decoder was being built. Those were not looked into.

Most new tests of these fixes were not seen to fail without their code. The scripts that show the same faults do fail on 0.6.0.
