# The independent check of 0.5.0

A model that had written none of the code listed [the promises](../docs/internals/promises.md), recorded what clients saw while nodes, zones and the archive failed, and judged that record.
It then read the newest code and tried the likeliest ways to break it.

**It found no lost change, no lost file and no wrong answer.** It found one way to stop W, and one wrong refusal. Both are fixed.

## Method

The program was an unchanged release build of b10607c4. The clients, the oracle and the judge were written for this check, and share no code with the product, the harness or `checker/`. They are not in this repository.

Each trial ran a cluster on loopback in a network namespace of its own, with 100,000 to 600,000 events of history and a block every 60 to 200 ms. Analysts asked every node for holdings, statements, movements,
certificates, exports and SQL, over HTTP and PostgreSQL. Two admins raced to import the same funds. Others changed tokens' rules, added ABIs, closed periods, rotated the signing key, and added, narrowed and removed users.
Every request was recorded with its reply and both times. At the end the clients read back every version, user, period and key, and the query log.

| Trial | Faults |
|---|---|
| Six nodes in three zones, on MinIO and on a folder | A worker paused for 20 s. The leader killed, paused, and cut off both ways or one. Forks of 30 blocks, withheld events and a full disk. A zone paused, cut off or emptied. A zone lost and the rest restarted, also on older disks. All disks put back or emptied just after W moved |
| The archive, on MinIO and on a folder | It is gone, killed, slow, failing, full, damaged, put back, or lost and made again. All disks go back while it is gone. A rehearsal, a refused restore, a take-over of a running and of a paused cluster, and a total loss with history pruned at the source |
| Stores that may keep 1 or 2 MiB, with MinIO 30 ms away | An emptied node, outages, damaged files and a total loss |
| Five nodes, each of which fails at random | All of them at once, while the bucket is slow or failing |
| One of 18 minutes | A restore, a wait until 311 of 358 packs had been deleted, and a total loss. The source served no history, so it could not make up for a wrong deletion |

The oracle read the chain's JSON-RPC and did its own decoding. A reply had to agree with it, and with all that any client had been told before the request was sent.
To show that the judge can fail, it was given 45 kinds of doctored record, such as a balance off by one, an older W, a lost import and a revoked token that works. It caught each kind.

## What held

Eleven trials that were judged had 240,000 requests, with 50,000 answers and 7,300 acknowledged changes.

- Every certified answer was right, and so was each provisional one whose last block stood. Answers that were asked for again were the same, after restores too.
- No client saw W or a version go back. No acknowledged import, period, ABI, key or revocation was lost, and no late or refused import was made.
- All certificates of a trial verified together, across rotations and restores.
- The query log lost nothing with a zone. Each answer that it lacked after worse faults was within a loss that it named.
- With a node or a zone down, W was at most 1.6 s late. Two zones of three answered 6 to 9 s after a restart.
- Nothing was acknowledged without the archive. A cluster that was taken over answered nothing after 5 s.

The trials of zones on a folder and of random faults were repeated on a debug build of e58455e9, which has the later changes to starts and to eviction. Every promise about answers, changes and
the query log held again. [One wait ran out](#waits-that-ran-out).

## Finds

| Find | Outcome |
|---|---|
| [If only the leader could not reach the archive, W and all changes stopped](bugs/leader-keeps-its-place-without-the-archive.md) | Seen in both tries. The leader now hands over, which took 5 and 8 s |
| [A user who lost one fund got 401](bugs/narrowed-user-is-told-token-is-revoked.md) | It is now 503 |

## What reading the code led to

| Suspicion | Tried | Result |
|---|---|---|
| A sum overflows its 112 bits, or its count of 16 | 96 totals of 340,000 transfers, with 140,000 of 2^96 - 1 in one group and amounts at each border | Right |
| A kept plan serves another parameter's value | `LIMIT`, `OFFSET`, `FETCH`, `FILTER` and `HAVING` with changing parameters | Right |
| A kept answer outlives a fund's rows or a token's rule | Both changed all the time, and old versions were asked for | Right |
| [A token loses its `undecoded` mark](bugs/emitters-left-out-wrongly.md) | Sixty tokens whose events got their ABIs one by one, during faults and just before a total loss | Right |
| A mended record's hole misleads older disks | The archive went back, and then every disk, to an image from within the hole | Nothing lost |
| A paused leader misses the roll call, and a paused cluster its take-over | Both | Refused; stopped |

One suspicion was not tried. A member looks only for the entry after its own last. Suppose that a whole cluster is paused and taken over, and that the archive then loses just that entry.
On waking, the old cluster would see no successor until it meets a later entry. Stop the processes of a cluster that you replace.

## Waits that ran out

The trials had four cores of a busy machine. Some waited in vain, though no reply in them was wrong:

| Trial | What did not come | What is known |
|---|---|---|
| Six at once, at a load of 200 to 290 | In two, a reply to `check` within two minutes. Others ran out of time, and one was never judged | The same steps passed with three trials at once, less history and slower blocks |
| Random faults, on the debug build | The same, after a restore | `check` and decoding run at a low priority, and decoding went on as soon as the clients stopped. On one core, three busy loops took `check` from 3 s to 35 s |
| Two with several total losses in a row, on fa30e264 | After the third restore, W did not advance within 75 s, and `check` did not reply. The nodes said that MinIO was slow or silent | Both slowed at the same moment, as the load went from 76 to 230. **That starvation alone caused it was not shown** |

A repeat with four restores and no earlier faults passed at a lower load.

## Again, on e87bf6e2

Another checker ran it twice with seed 718573, at loads of 175 to 888. It found no lost change and no wrong answer, but neither run passed. In the first, 15 promises held, 11 were untested, and
three waits for healing ran out. In the second, 22 held, and the archive's outage and the take-over were untested. Healing and small disks failed: W stood for 154 s while the bucket was slow or silent.
Starvation is likely, and not shown. Its reading found that second copies were evicted while the bucket was gone, which is fixed.

## Limits

The judge's first three alarms were its own mistakes: two about wording, and a query that is refused by design.

Disks were in memory, so no power was cut. Clocks, disputes, changes of members, sign-in, reconciliation, Ethereum and upgrades were left to other tests. Small disks were made with `cache_mib`. The clients never
stopped, so members that rest were checked only by reading. Nothing ran on S3 or NFS.
