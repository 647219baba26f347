# An independent check of the promises

**Problem.** The harness judges the core promises: rows, holdings, W and gaps. The manual promises much more: that an
import survives, that a revoked token is dead everywhere, that an answer can be had again, that pages join up. Those had
tests, but written with the code in view, and mostly on a calm cluster. So `checker/` was written from the requirements, the manual
and the binary's replies, without reading the product's source.

## Decisions

**Whole replies in the record, and no digests.** The harness keeps digests so that it can judge billions of events. Here
the chain is small and every field is kept. That found the one bug that lay in a minor field, and a failure shows the row.

**No packages.** It has to run on bare machines, so it has its own PostgreSQL client (simple queries only) and its own
Ed25519 check. It does not verify Merkle proofs: it builds the log from the chain's headers and compares, which also shows
that the root is the chain's. JSON-RPC has no milliseconds and no headers, so those come from the native endpoint, and
are believed only if they hash to JSON-RPC's block hashes.

**An import with no reply may have happened.** Each import has a wallet of its own, so each makes a version. An answer at
version V must match the last acknowledged import at or below V. It may match an unacknowledged one only if some version
since then is unaccounted for.

**A promise that was never put to the test fails the check.** Otherwise a cluster that answers nothing passes.

## What it found

No run gave a wrong amount, a lost import, a leak between analysts, or a W that fell.

| Finding | How |
|---|---|
| The `undecoded` marks of one pinned answer changed within 20 s, after an ABI was added. They were counted with the ABIs of the moment, and the index is rewritten now and then. | `same_answer_again`, first run: 6 of 530 repeats |
| Every page of movements after the first said `"certified": false` | A doctored-record test, which could find no certified second page to doctor |
| `holdings('F')` in SQL panicked when it had to open a new connection to a peer: its runtime had no I/O driver | The nodes' logs, in 2 of 4 runs. The client got an ordinary 503. |
| `holdings('F')` was in the manual and not wired in | `clean_errors` |
| `to_char(time, 'YYYY-MM')` returned its pattern, so a monthly report had one row | About 160 odd queries, by hand |
| `time at time zone 'Asia/Tokyo' < date '...'` cut at UTC's midnight, and the same with a string at Tokyo's | The same |
| `SIMILAR TO 'a%'` matched nothing, `TABLESAMPLE` was ignored, and floats were cut where PostgreSQL rounds | The same |
| Holdings took `token` and `after`, and ignored them. A cursor silently overrode `fund` and `at`. Importing `FUND-0001` beside `fund-0001` made a second fund. | By hand |
| A limit past W that is compared as text is answered | By hand. It stands, and is in the [guarantees](../docs/guarantees.md#where-they-end). |

All but the last were fixed. Four runs on 3, 5, 6 and 7 nodes, at 17467e6, then kept every promise through 142 faults.
The panic was too rare for those to show it gone, so it had a test of its own: kill a node, then ask each other one for a
fund that it has not read yet. That gave 8 panics in 25 questions before the fix, and none after.

These gave right answers or clean refusals: a 64-block history, a chain with no events, 40,000 nearly empty blocks with
two outsized ones, balances below zero and past 256 bits, 3 to 7 nodes, conflicting checkpoints across a restart, and
about 35 malformed files. With every stored file deleted on every node and the source down, questions got 503 or a
cached right answer. Ten seconds after the source returned, the answers were byte for byte the earlier ones.

## Where the checker was wrong

- **Too lenient.** It let any page with a cursor be uncertified, since a provisional walk is. It passed the second bug
  above in every run. Testing the checker found what running it had not.
- **Blind.** A 503 is legal under faults, so it cannot see a panic. `run` now searches the logs.
  `record` against another cluster still cannot.
- **Too strict, three times.** Twice it took provisional `blocks` to end at the answer's block, where the interface says
  that it lists records beyond a hole. Once it read a refused cursor as a refusal of block 0; the cursor's block was above W,
  and was being fetched again.
- **One node "ended by itself"**, of SIGHUP, while paused. The shell that had started the run exited at that moment. A
  stopped `sleep` started in the same way died in the same way.

## Not covered

It cuts no network and no power, and its faults begin only once a first block is certified. It checks that undecoded
counts repeat, and not that they are right. Its oracle is plain Python: judging a run on 1.7M events took minutes.

## The repeat on the final code

Every run is of b44f902, on seeds not used before (the long scenarios keep their own), and was made once. None broke a
promise, and no node panicked.

| Run | Faults | Requests |
|---|---|---|
| `checker run`, seeds 8273, 8275 and 8277, on 3, 5 and 7 nodes | 47, 45, 45 | 11,385, 14,119, 13,546 |
| The harness's twelve long scenarios | 299 | 155,845 |
| Seven separate machines with TLS, under both `harness load` and `checker record` | 13 | 11,187 and 11,249 |

The separate machines lost power singly and all at once, and had partitions, a paused leader, three 30-block forks and a
withheld event. Their chain had 653,000 events, and the faults came after its backfill. The harness could not judge the gaps
of that run, so its 38 replies that listed one were read separately: each named only the withheld event.
