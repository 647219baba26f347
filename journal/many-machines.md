# Many machines, and the full chain

## The problem

Every earlier figure came from one machine, where no packet is lost, no power fails and all replicas of the chain are equally
quick. We wanted to know whether the promises hold on separate machines, whether throughput per core holds up, and how
long 11 billion events take.

## The machines

Rented virtual machines on AMD EPYC. A node had 2 cores, 8 GiB and 24 GiB of free disk. Corvid replicas had 4 or 8 cores.
Traffic ran through tunnels on the machines' own cores: the node process had about 55% of a machine's busy time, and the hosts
took a further tenth or more away. Equal machines differed up to twofold in CPU time for the same work. TLS,
three synced copies and the holdings index were on throughout. Each figure is one run.

We planned on 200 nodes. Two requests for machines were refused and three were met in part, which gave 28, 87 and then 133.
**No run had 400 workers.**

```sh
ledgerproof corvid serve --profile P --dir corvid --listen 0.0.0.0:7400 --start-time-ms T    # each replica
ledgerproof init --dir cluster --source ... --node ... --funds ... --tokens ... --abi ...
ledgerproof node --config NAME.toml                                                          # all at once
harness backfill --url ... --ca ca.pem --oracle oracle.bin                                   # at the same moment
harness load --url ... --ca ca.pem --source ... --funds funds.csv --seconds S --out record.jsonl
python3 -m checker record cluster.json --funds funds.csv --seconds S --out record.jsonl
harness queries --url ... --ca ca.pem --oracle oracle.bin --scans 0 --no-search
```

## Faults

Eight nodes in three zones, 600,000 events and ten blocks a second. The plan, in turn: power loss on two single nodes; a zone
cut off; one-way cuts in each direction; the leader paused for 8 s; its clock moved 60 s; power loss everywhere, twice; and a
member's disk lost. Power loss dropped all unsynced writes.

| Commit | `harness check` | `checker` |
|---|---|---|
| 6c3ff4c. Power loss hit the leader; the member's machine was destroyed and replaced. | Judged nothing: we had left out `--ca` | 16 of 17 promises kept in 8,759 requests. `bounds` broke 347 times; the samples shown were pages of movements marked uncertified. |
| 50f7a57. Power loss hit the tip owner; the member restarted on an empty disk. | 7,682 answers right, no violation | All 17 kept in 11,121 requests |

The pages were a known bug, mended between the runs. The first run also met a known panic of `holdings()` in SQL. In the
second, lag was at worst 0.27 s when healthy (4 checkpoints), 0.41 s with one node failing (5) and 0.36 s otherwise (16). The
cluster served again 0.67 s after a total restart.

With one block every 10 s, we cut all power within 0.5 s of a tip block's first showing, and stopped the source. After the
restart the block and its events were there, with three copies (6c3ff4c).

## The curve

Short chains at 244 events a block, with `contracts = 20_000`. The time runs until every fund's holdings are right, and every
answer was. "Steady" is the middle of the run. CPU is that of the node processes.

| Nodes | Commit | Source cores | Events | Time | Events/s per core | Steady | Events per CPU-second |
|---|---|---|---|---|---|---|---|
| 8 | 6c3ff4c | 12 | 120M | about 23 s | 326,000 | 450,000 | 745,000 |
| 8 | 50f7a57 | 12 | 120M | 19.9 s | 376,000 | 470,000 | 857,000 |
| 28 | 6c3ff4c | 24 | 480M | about 29 s | 300,000 | 410,000 | 722,000 |
| 87 | 7e1c7aa | 56 | 1,200M | 45.3 s | 152,000 | 280,000 | 643,000 |
| 86 | b44f902 | 56 | 1,200M | 39.3 s | 178,000 | 300,000 | 708,000 |

**The target of 80% per core is missed**: 86 nodes reach 47% of the better run on 8, or 64% in the steady part. CPU per event
is nearly flat, so the cores wait: they were about 65% busy. Of the 39 s, 6 pass before the rate is up, 7 go to the last ranges,
and 8 lie between W and the last fund's answer.

In the 87-node run we had left a job running beside one replica. Nodes took endpoints in strict rotation, so that replica
collected the ranges in flight, the others idled, and 68 stragglers were fenced. The first full run showed the same without
any such job: two replicas had about twice the connections of their like, and pausing a tenth of the workers did not
change the rate. Since c10dde3 a node passes over an endpoint that has been 1.5 times slower than the median.

We guessed that this would gain half. The next short run was 13% quicker and fenced nothing, but it also lacked the stray job,
and the next full run was slower. So rotation was not the only limit, and the gain of the change is unmeasured.

Serving cost 0.7 µs an event in Corvid and 0.85 µs with its tunnel: about one source core for every two or three that ingest.

## The full chain

`brightmarsh`: 45M blocks, 11B events and 1,200 funds. Five ledger members answered 40 questions a second throughout. In each
run a 30-block fork was forced, a tenth of the workers were stopped for 20 s, the leader was killed and restarted, and a node
was lost for good.

| | First | Second | Third |
|---|---|---|---|
| Commit | 7e1c7aa | b44f902 | b44f902 |
| Nodes, and workers | 87, 164 | 86, 172 | 133, 256 |
| The members were workers too | No | Yes | No |
| Source cores | 56 | 56 | 116 |
| W covered history | 267 s | 308 s | 182 s |
| **All copies made and all funds right** | **289 s** | **318 s** | **202 s** |
| Events/s | 38M | 35M | 54M |
| CPU-seconds, without the lost node's | 15,500 | 15,600 | 15,700 |
| Peak memory of a node: median, most | 0.85, 1.0 GiB | 0.86, 1.7 GiB | 0.88, 1.5 GiB |
| Commits fenced | 141 | 62 | 215 |
| Analysts' answers that the oracle could judge, all right | 2,951 | 2,892 | 2,144 |

**The limit of 10 minutes is met, and the aim of 3 is missed by 22 s**, with 256 workers in place of 400. Every run had the
right event count and sum of transfers, at about 700,000 events per CPU-second and 53.0 bytes an event per copy. In the first
two, some disks filled up near the end, and writes went elsewhere.

The oracle knows history only, so it could not judge the fork. After the first and third runs we compared W's hash and event
count, past the fork, with Corvid's, and they agreed. The first run also had the profile's random forks, one of which was
listed within the forced one; the others had `fork_rate = 0`. In the second the lost node was killed and wiped, and in the
others its machine was destroyed.

We do not know why the second run was slower. Its sources were half idle and its nodes 55% busy. The leader, which was also a
worker, had almost no idle time, and 63 more machines were being started meanwhile. Until that is settled, keep the
worker role off the members of a large cluster.

### Afterwards, on the first run's cluster

| Measure | Result |
|---|---|
| Holdings at 300/s: first questions, warm | p99 40 ms, 38 ms; median 9 ms |
| The same beside a full scan, two phases of 5 s | p99 58 ms and **153 ms**, over the limit of 100 |
| The largest fund, 22,442 tokens | Median 76 ms, worst 199 ms |
| All funds reconciled, 802,590 lines | 2.2 s, with exactly the 806 planted breaks |
| Count and sum of all 4.95B transfers | 27 s |
| A filter over two narrow columns of all events | 6.7 s |
| Lag, of one checkpoint, with a node down | 0.05 s |
| Repair of a lost 19 GiB node | 97% of its files after 158 s, of which 30 are the grace period. We did not wait for the rest. |

## Weak spots that the runs showed

- **Holdings during backfill.** In the three runs 5%, 4% and 10% of these questions timed out or got `not_ready`; in the
  first, that was mostly for the list of undecoded events. The rest had a median of 22 to 131 ms and a p99 of about 7 s.
- **Repair does not grow with the cluster.** A node's files are shared with its neighbours on the ring, so about five nodes
  did all the copying.
- **A store that is no worker gets copies only if it closely follows a worker on the ring.** Three of five such members
  stayed empty while other disks filled up. Balancing moved copies to them after the backfill.
- **The first 10 s** of each full run had at most a sixth of the leases that it later held. We did not find out why.
- A zone-wide or total fault was never tried on more than eight nodes.
