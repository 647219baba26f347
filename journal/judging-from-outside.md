# Judging the cluster from outside

**Problem.** The promises are about what clients see while things fail. The product's own tests share its assumptions,
so something had to judge it knowing only the requirements, the HTTP interface and Corvid's JSON-RPC.

## Decisions

**Record first, judge afterwards.** Clients write down each question, when it left, and a digest of the answer. A digest is a
row count and a sum of row hashes: order does not matter, a repeated row does, and a span's digest is the difference of two
running ones. So the oracle keeps a few words per block and can judge any span, and `load` and `check` can run on different
machines. The price is that a wrong answer says which question was wrong, but not which row.

**No search for a linearization.** W only grows, so it is enough that no reply shows less than any client had received
before the question was sent. A `past_watermark` refusal and an unbounded answer count as sightings of W too. That is one sort.

**Provisional answers are judged too**, whenever the block that they name turns out to be canonical. An orphan left behind
by a rollback would show there first.

**Balances by fund, not by wallet.** A transfer counts for a fund from the later of its own block and the one at which the wallet joined,
and is taken out again when the wallet leaves. A fund's holdings are then one binary search per token, however many wallets
it has, which made it affordable to check every answer at 7,689 questions a second.

**Network namespaces, not proxies.** A proxy accepts the connection and acknowledges the bytes, so the sender's TCP never sees a
partition. Each node gets a namespace, and a router namespace drops packets with `ip rule`. Lost packets in one direction
stall TCP in both, so `deaf` and `dumb` drop only one side's calls. As a side effect nodes are off loopback, so scenarios
exercise client TLS as well. Proxies were not built.

## The harness's own mistakes

- **A lag of 0.00 s.** A checkpoint was dated when the watcher first saw it. On a busy machine the cluster saw it sooner, so the
  watcher's own delay was subtracted from the lag. Checkpoints are now dated by their age on the source's clock.
- **Faults at random moments miss the worst lag.** With a checkpoint every 3.8 s, a 1 s outage usually falls between two.
  `before_checkpoint` strikes three blocks before a publication. The guess that the tip owner's 2 s time-out would then show
  was wrong: the worst of 52 checkpoints on three nodes was 1.23 s, under a partitioned leader.
- **Overlapping partitions undid each other.** `ip rule del` with no port deleted another fault's rule that had one. A priority
  for each kind of rule then made a second cut of the same flow fail as a duplicate. Each rule now has its own.
- **The fork test failed its own checker.** It withheld events to hold ranges open and did not record that, so the gaps counted
  as invented. It was the first sign that the gap check works on a real record.
- **It added seconds of its own to a large backfill.** It kept 16 questions in flight however many nodes there were, parsed each
  reply while the clock ran, opened its connections only after W, and asked every node for its status at once. None of that
  showed on three nodes. It now keeps eight in flight for each node and checks the replies after the clock has stopped, so times
  taken before that change are not comparable with later ones.

## What it found

The first 322 faults broke no promise. That said as much about the faults as about the product: bits were flipped in files
drawn evenly from the whole disk, nearly all of them the store's, and the node was not restarted, so files that only a start reads
were never tried. After drawing a top folder first and restarting the node, two of the next three scenarios failed. The
ledger's format marker was one byte with no checksum, so a flipped bit read as another version ("holds a ledger of format 0"),
and the node refused to start until someone repaired it by hand. No answer was wrong. The version now stands in a
file's name, and both scenarios pass unchanged.

With 400 worker processes on one busy machine, 40 of them paused for 20 s, 55 commits were fenced and every answer was
right, but 30M events cost 411 CPU-seconds, where three nodes took 25 for 20M. The cost was per process, not per event.

Lag means little on a shared machine. With an unoptimised build and a load average above 200 on 32 cores, two scenarios showed 14 s
at the same block. Optimised, at a load near 100, they showed 1.6 s and 1.2 s. So passing a limit fails a run only with `--timed`.

After that fix, the long set's 299 faults broke no promise at f37ccc1 (optimised, 32 cores at a load average of 80 to 195). The
worst lag was 0.46 s healthy and 2.07 s with one node failing, and the slowest return after a total restart took 11.9 s. One scenario
was run a second time, because the first had stopped on the duplicate rule above.

Much later `full-disks` failed once, having passed before: the disks had room again, and the ledger never came back.
A member notes another's start on its disk, and that write had found no room. A failed write ends all writing until the log is
reopened, but only Raft reopened it, and only after a write of its own. This member was still waiting for answers, so it ran no
Raft, and it stayed silent for good. With three members the others then wait for it. A member that runs Raft with no leader was
open to the same. `consensus/tests/full_disks.rs` fails one sync in each state, and timed out before the fix. The scenario then
passed three times unchanged, which by itself shows little for a fault so rare.
