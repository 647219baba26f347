# Large funds' stored sums

## The problem

With an [index by account](account-runs.md), a fund is the sum of its wallets. That costs about 300 ns for each of their legs, so a fund of 200 dense
wallets takes over 30 CPU-ms, and one of 1,400 takes 300. The aim is 2 for an ordinary fund, and 50 ms for the first page of the largest, at any block.

0.6.0 wrote every fund's postings while sealing, and added rollups, patches, tiles and strips to cope with imports. The question was what should take their place.

## Method

`cargo run --release -p holdings-index --example sums_costs -- 32 KEYS` seals 16 million events of the dense profile, indexes them, imports the funds, and times the
whole process until the sums are listed. Files stay in memory, so copies and disks are left out. It ran twice with three imports each, alternately with 0.6.0's
`index_costs`, which stores nothing either. **The machine had 32 virtual cores and a load of over 40**, so every time is high, and equal runs differ by up to half.

## Should sealing still write funds' postings?

| For each event | While sealing, with one level of rollups | From the index |
|---|---|---|
| 5,000 funds, the largest with 320 wallets: ns | 121 to 131 | 20 to 30 |
| Bytes | 3.1 | 0.8 |
| 1,200 funds, the largest with 1,400 wallets: ns | 136 to 165 | 113 to 136 |
| Bytes | 4.5 | 3.5 to 3.8 |

The times on the left include the lists of emitters, which have moved to the runs. An earlier profile put those at a third of the whole. The bytes do not include them.
The left has every fund, and the right only those with over 16 rows: 0.06 and 0.27 legs an event.

So where large funds have many legs, building from the index costs about as much CPU as sealing did, or a quarter more, and fewer bytes. Where most funds are small it costs far less.
Sealing would also need a second way for imports, which is most of what was deleted. So sealing knows nothing of funds.

## What a leg costs

**335 to 510 ns and 13 to 14 bytes, against an aim of 150 ns.** A profile of an earlier run, at about 700 ns, had:

| Step | ns |
|---|---|
| Reading the file back, every level | 120 |
| Finding and decoding the wallets' legs | 75 |
| Sorting by position, and items by ID | 75 |
| Writing every level | 70 |
| Packing the legs, and their measure | 60 |
| Pairing sides and making postings | 45 |

That run also merged some of its files at once, which read them back twice. Three parts of a divided job were just enough for the rule on small files. Above 8 MiB that rule now wants
six times the largest input.

Reducing measures only at the end took the read-back from about 140 ns to 120, which is within the noise. A radix sort by block, and fewer levels, have not been tried.

## What a question costs

CPU-ms of net balances, on the files' holder, without the request:

| Rows | Directly | Stored, near the end | Stored, at any block | Its first 64th |
|---|---|---|---|---|
| 8 | 1.4 to 2.3 | | | |
| 16 | 1.6 to 2.9 | | | |
| 32 | 3.6 to 6.5 | 0.5 to 0.7 | 0.5 to 0.9 | 0.05 |
| 64 | 10 to 19 | 1.0 to 2.3 | 1.3 to 1.9 | 0.1 |
| 200 | 30 to 37 | 2.6 to 2.8 | 2.5 to 3.1 | 0.2 |
| 1,400 | 310 | 20 to 22 | 19 to 25 | 0.6 |

The study drew the line at 32 wallets. At 16 a direct sum already takes the 2 ms that an ordinary fund may, and the lower line adds 8% to the legs that are stored. So it is 16.

At 600 legs a wallet, a direct sum takes 250 to 360 ns a leg, or about two thirds of a build. A question about one new fund does not wait for its job. When many funds lack their sums,
as at the end of a backfill, [questions do wait](account-runs.md#twelve-nodes-and-a-million-contracts).

## Designs that were weighed, and not built

- **Files by span and range of fund-list versions, each job with all funds.** A job of bounded size would then have few blocks and read every wallet. At 100 billion events that is 2,500 jobs with five million
  look-ups each. History has to be cut by fund first, and the tip by block first. So the ledger numbers the members, and a file has any set of pieces.
- **Rectangles of members and blocks that may overlap.** Imports leave a staircase, whose bounding rectangle can take in a giant. With exact sets of pieces, any files can be merged, and no merge is larger than its inputs.
- **Rollups above the files.** They keep the number of reads low for a giant too, but are a third kind of file, and need aligning among members that joined at different blocks. A merge that divides itself by member gives ordinary
  funds few pieces with no further code. A giant keeps a piece for each job: about 60 for a million wallets with 500 million legs. Items never net out, so rollups would save it less than they seem to.
- **Following the tip from the index.** Every checkpoint would send all members' wallets to the holders, and wait for a run. Its events are cheaper to read, and one pass over the members' rows finds their owners.
- **Every worker planning for itself.** Views differ, so their jobs would overlap. The ledger holds the open jobs instead, and taking one off that list is also what fences it.
- **Sizing jobs beforehand.** Wallets' legs differ by a factor of a million. A job reads a sample, and divides itself.
- **Building on the direct translation, and then summing level by level.** That sorts twice and merges once for each level. The jobs have their own translation of 80 lines, which sorts once and writes all levels in one pass. The
  tests compare the two.

## The measure

0.6.0's checksum hashed each amount, so it could check single postings only. This one is linear modulo a prime, so the same code checks sums, and a merge needs only its inputs' measures. An internal transfer counts as
its two legs, so the measure can tell what came in from what went out without pairing any sides.

## A giant's import

`harness onboarding --events 30000000 --seed 8103` imports a fund of 40,000 wallets and about 25 million legs. It adds an ABI just before, and kills one of three nodes soon after.
The targets are 1 s for an ordinary import and 5 s for the giant. Each row is one run on a crowded machine, **before the changes below. None was made after them.**

| Cores | Other imports | Questions a second | Ordinary: median, worst | The giant |
|---|---|---|---|---|
| 8 | 300 | 100 | 0.2 s, 22 s | 42 s |
| 3 | 300 | 100 | 1.6 s, 52 s | 132 s |
| 3 | 4 | 5 | 1.5 s, 1.6 s | 39 s |

So the giant is slow by itself. In the last run, `perf` found 33 CPU-s on the threads of large answers, 48 on background threads, which build the sums, and 10 in urgent upkeep, which the ABI causes.
The direct sum's passes came again and again on both nodes, until the very end.

**Gaps were summed anew.** Shared work is found by its first block and length. Each file that a job committed changed the gaps in the stored sums, so a question that was asked again
passed over the sum that was under way, and began one for each gap. Those also take the two turns for large windows, which other imports need. Questions now keep to work that has begun until the stored sums
have all its blocks. A test shows the fault. How much of the 33 CPU-s it explains is not known.

**A wrong guess: that busy wallets were set apart.** In the second run the ledger's log had one membership of the giant, with no wallet apart, and one of the largest older fund. But tests showed that an import could drop another fund's sums in that way, and
that a giant could be built again for a wallet that is little of it. Now only a job's own members are renewed, and only if the busy wallets are over half of the job. The price is that a file may be about twice as large.

What remains, from reading the code unless it has a figure:

- A new decoder version takes over once it has runs, and does not wait for its family's stored sums. Until those exist, a fund of 512 rows or more is summed directly, behind the giant. That is the likeliest reason why the only such older fund
  was once `not_ready` in the first run. The giant's counts are also summed under both versions.
- A node that is first asked when some of the files exist has no whole sum to keep to, and still sums each new gap. Every node that is asked does its own work.
- Jobs and the direct sum go through the same legs at the same time, so the giant costs at least twice its legs. Nothing makes one wait for the other.
- `Drafting::count` alone took 5 of the 33 CPU-s. It looks up every leg that names a wallet in one large hash set.
- How much is read again by jobs that divide themselves, and after `Attempt::Exceeds`, was not measured.

## Not measured

Nothing ran between machines, from disk, or with a fund of a million wallets.
