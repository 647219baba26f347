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
| Restores, backups, prices and own tables | The second fixes, 756ffc43 | 8, of which four lose entries or hide a loss | Twelve of the thirteen earlier scripts, and the thirteenth with its patch |
| Nodes and zones lost in mid-backfill | 48c0a99a | None | 28 backfills of about 26M events on twelve nodes, with zones killed, frozen and wiped, single copies damaged, upgrades and restores. Waves of sums need a longer chain, and were not tried |

Every test of a fix but the last broke it, most of them within a quarter of an hour, although all of that fix's own scripts had passed. The latest fixes of each area have been tried only with their finders' scripts.
No independent test has tried the disk's queue or the console's control for changes.

**The recorded load** now has packages, and still has neither Ethereum nor sign-in. Its self-test caught 52 of 53 planted errors, and the one that it missed, in a gap, was not traced.

**The earlier scripts.** 176 of those for 0.3.0 to 0.6.0 ran once on a release build of 5a8536b0, and 172 were kept. Two need a build of 0.4.0, and did not run. The other two are the known ones: DuckDB's order of amounts, and a loss of the query log that is named though nothing is missing.

**The scripts** of the new finds and their reports are in [a patch](patches/new-scripts.patch), which adds them to the folder of the earlier ones.

## Tests at the limits

Their scripts, reports and the extended load are in [a second patch](patches/later-scripts.patch), which goes on top of the first.

| Test | Build | Finds | What held |
|---|---|---|---|
| The core, with sign-in in the recorded load | ee16c0ed | None | 136,720 requests under 200 faults, mostly two at once, judged 165 promises. 4,807 answers during the building of sums matched an oracle, among them a wallet of 5.5 million transfers |
| The operator's tools and upgrades | ee16c0ed | 7, of which six lost entries or a sign-off | 138 random procedures under load, and ten upgrades from 0.6.0 and 0.7.0 with kills |
| The clients, under real memory limits | ee16c0ed | 10: three wrong answers, five ways to end a node, and two to starve others | 8,063 answers about negative wallets. No false `cleared` was found, by reading |
| The matrix of sick nodes | 09d72c9d | 1 | All 48 cells, three times. Only one of its six scenarios fails on ee16c0ed, since it waits 240 s and judges no speed |
| The fixes to stops, restores and ABIs | 09d72c9d | 6, of which four were made by the fixes | 36 procedures with SIGTERM, and 13 restores that split a file |
| The fixes for sick members, and races of jobs | 09d72c9d | 2 | 51,579 recorded requests under 76 faults, and 2,881 answers during backfills with crawling nodes |
| The fixes for endpoints and overload | 09d72c9d | 7 stalls, of which at least four were made by the fixes | No wrong certified answer under forks and limits, and no needless refusal in 12,000 answers with nodes paused or killed |

Once more every test of a fix broke it. The fixes of those finds have had no independent test.

**The load's checker is weaker than the promises in four places.** The first test traced its alarms of W24, P1, W19, G14 and F3 to the checker, and excused each. The second read those excuses, and tightened four.
It still passes any new warning of a run, a sign-in that lapses after a third of its time or is lost with most disks, a failed login beside any fault of the archive, and a signed-in user's 401. The load still has no Ethereum.

**A review of the changed tests,** by a model that only read them, found nine that had become less strict and four that could fail by chance. It also found that slow questions were shed on an idle node, which its tests had hidden by leaving out a step that the server takes.
Those were then mended, and the mending was not reviewed. `questions_that_only_wait_for_slow_syncs_are_all_answered` still runs against the real clock.
The scripts of [large ABIs](patches/abis-within-their-limits-end-nodes.patch) and [long lists](patches/funds-within-their-limits-end-workers.patch) now take a refusal with `limit` as keeping the promise. Nobody has reviewed those two patches.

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

## A later review of changed tests

A model that had written none of them made it. Four tests that it found could fail by chance were then mended, the control of one patch lost its consent, and a benchmark's limit went back to 300 s. Those last changes were not reviewed again.

The changes from cdc6760d to 495cbfe0, and those of f9e7a691 and 1aa10cf2, were read and not run.

| Test | What changed | Verdict |
|---|---|---|
| `wallet-that-leaves-below-zero-is-hidden.py` | It saves the run before it makes the package, and also checks a package of statements. | It is weaker in one case: a package of holdings with no saved run need not warn. That is sound, since the wallet is in none of its figures. The rest is stricter. |
| `lost-log-object-fails-checks-for-good.py` | `check` and `restore` get consent, and a `check` without it must fail. | The main run is as strict. The control is weaker, since it gets the consent too, and should get none. |
| `a_waiting_mirror_keeps_only_later_tickets_waiting` | It repeats until it sees the right replies. Its other assertions moved to `a_mirror_that_gets_no_state_is_named_and_registers_once`. | It is nearly as strict. A wrong rule passes only if the mirror leaves its relay between two of the three replies. |
| `a_mirror_leaves_a_relay_that_only_ever_begins_a_snapshot` | It makes sure that the mirror reached the relay. | It is stricter, but its helper's wait of 5 s must again exceed the 10 s for which a place stays open. |
| `voters_behind_narrow_links…` | Two members are wiped, since intact ones no longer need a snapshot. | It is as strict. |
| The unit tests of `lag.rs`, `rejoin/patience.rs`, `incoming.rs`, `relays.rs` and `schedule.rs` | They follow the new rules, and have more cases. | They are as strict. |
| `a_scan_of_the_breaks…`, `a_scan_that_finds_too_many_legs…`, `floods.rs`, `retractions.rs` and the demo's test | Races were taken out, with the same sizes and limits. | They are as strict, and the first is stricter. |
| The attachments' room, a lost file of entries, and `shares.rs` | They pin exact shares, skipped numbers and an accepted loss. | They are stricter. |
| `lost_papers.rs` | Each backup gets a new name, and replacing the old one must be refused. | It is as strict. |
| The holdings model, `sources.rs` and the simulation | They judge each wallet that joins or leaves, drop a warm-up, and allow no lone run at the end. | They are stricter. |
| `the_last_legs_of_a_backfill_do_not_wait_for_more` | It uses the usual least size of a run. | It is as strict. A new test covers the early runs. |
| Three mutation patches | They make the same faults in code that has moved. | They are as strict, and all patches apply. |
| The checker and the scenarios' runner | They have deadlines, and a client's failure ends the recording. | They are stricter. |
| The benchmarks | Onboarding gives up after 600 s in place of 300 s. Questions that were never asked count as unanswered. | The wait is longer, but the targets that give the verdict are unchanged. |
| `crowd.toml`, which is new | It was lightened to six nodes and half the load before it landed. | It replaces no test. Its limit lets the fault of a member that is behind pass, which only `mirrors_leave_a_member…` shows. |
| `disclosure.rs` (f9e7a691) | It expects control characters as escapes. | It is as strict about omissions, though it takes the escapes from the product's own function. |
| `vouching.rs` and `handing_on.rs` (f9e7a691) | One requires exactly the new warning. The other builds the placement that it used to draw. | The first is stricter, and the second is as strict. |
| `rights.rs` (1aa10cf2) | It has one more case. | It is stricter. |
| All other changed tests | They moved, gained cases, or follow new fields and arguments. | They are as strict. |
