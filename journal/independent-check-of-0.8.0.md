# Independent tests of 0.7.0, and of the first fixes since

Each test was run by a model that had written none of the code, on the unchanged programs as separate processes. Each find was repeated, and passed without its trigger. [The outcomes](outcomes.md#against-070) say what became of each.

| Test | Build | Finds | What held |
|---|---|---|---|
| The core under faults | 0.7.0 | 5, each of a sick node that stalls sound ones | Two recorded loads, with 23,043 requests and 113 packages, judged 148 promises. Their one alarm was a 503 for an overlapping repeat of a save |
| Clients and connectors | 0.7.0 | 7: four wrong answers, two stalls and a refused replay | About 22,000 queries against PostgreSQL, and 502 checks under kills, pauses and forks |
| The operator's tools | 0.7.0 | 7, of which five lost data or took W back | Seven random runs of an operator's work, and upgrades from 0.5.0 and 0.6.0 |
| Clearing and packages | The first fix | 7, of which three were a false `cleared` | 346 random runs of balances across an upgrade |
| Rights, `final` and disputes | The first fixes | 5 | Revoked downloads over HTTP, races of admins that keep their revision, and warnings in each format |
| Losses, by the manual alone | The first fixes | 6, of which four lose sign-offs or log entries | About 570 calls of `status`, `check` and `backup` under load raised no false alarm |
| Books and negative wallets | The first fixes | 7, of which three are faults of the fixes themselves | Random joins, leaves and restarts, through both verifiers and a replay |
| Mirrors on narrow links | The first fixes | 4 | Round trips of 300 ms, 1% of loss, and a member that was 21,000 requests behind |

Every test of a fix broke it, most of them within a quarter of an hour, although all of that fix's own scripts had passed. The second fixes have been tried only with their finders' scripts.
No independent test has tried the disk's queue or the console's control for changes.

**The recorded load** now has packages, and still has neither Ethereum nor sign-in. Its self-test caught 52 of 53 planted errors, and the one that it missed, in a gap, was not traced.

**The earlier scripts.** 176 of those for 0.3.0 to 0.6.0 ran once on a release build of 5a8536b0, and 172 were kept. Two need a build of 0.4.0, and did not run. The other two are the known ones: DuckDB's order of amounts, and a loss of the query log that is named though nothing is missing.

**The scripts** of the new finds and their reports are in [a patch](patches/new-scripts.patch), which adds them to the folder of the earlier ones.

## Reviews of changed tests

These were read, and not run, by the tests above.

| Change | Verdict |
|---|---|
| [The count of merged runs](bugs/sixteen-runs-rest-as-five.md) | As strict overall |
| [The endless upload](bugs/probe-can-refuse-the-upload.md) | Its retry had no bound, and now has one |
| The tests of the deleted exceptions to `cleared` | Weaker in one place, since nothing checked `--places`. The property now has it |
| The model of admins' changes | It leaves the makers of tokens out of its comparison, since its serial ledger has no admins. Another test has them |
| The tests of the archive, backups and restores | As strict, but `keeping.rs` does not prove that IDs are skipped, and the test of attachments no longer pins the cluster's exact limit |
| Old certificates with new marks | It dropped every mark of a negative balance before it compared. It now requires the old ones to stay |
| `a_new_large_fund_is_not_ready…` | Weaker: it asks once before the files are lost, which hides that a node now reads a fund's whole history after a start |
| [The script of a restored cluster with no archive](patches/restored-cluster-founds-itself-empty.patch) | Sound: the loss cannot be prevented, is told, and the backup gives the register back |
