# One budget for work that is done again

## The problem

A review of 0.7.0 counted eleven counters of hedges on each node, and none was tied to successes. Each let one more hedge start for each further 100 ms of delay, so delay bought more work.
A read that ran out of time counted as a lost file, and its blocks were scanned. One unread file of sums had all the question's funds summed from their legs.

## The design

Each node has one token bucket, as in gRPC's retry throttling. A token stands for about one page. Work that succeeds in its usual time earns a tenth of its cost, and the bucket holds 256.

| What | Pays |
|---|---|
| A hedge of a read, a look-up, a scan, a read of the bucket or an upload | Its pages, up to 32. Without tokens, the first attempt just goes on |
| Giving up a copy that has been silent for 10 s | The same. So no index falls back to a scan merely because its disks are busy |
| Leaving a node that is listed as down, or answers no probes | Nothing |
| The next attempt after an error | Nothing, since no more is under way than before. One failed disk of three would otherwise fail a fifth of all reads |

**A hedge that is prompt gets its tokens back.** The plain rule allows a tenth of all work to be hedged, but around one slow disk of three, a third must be. A prompt hedge has found room elsewhere, and its loser is dropped.
In an overload no hedge is prompt, and nothing earns, so the bucket stays empty. That also [tells admission](prompt-refusals.md) that the disks are behind.

For the same reason, a holder now comes last only if a *prompt* answer has overtaken it. In an overload every holder used to lose some race, and look-ups moved to colder caches.

On virtual time, at ten times a disk's capacity, a read takes under 1.1 attempts. With one copy that hangs, 1,000 reads a second all get round it within 0.2 s.

## What was not done

| Proposed | Why not |
|---|---|
| An error `Busy`, which each index passes on | Three indexes fall back to scans, through five types of error. Waiting for a token in the store's one read covers them all, and admission refuses the question if it is late |
| Deleting the list of outrun holders | Each look-up would then wait 240 ms for a slow holder, where now only the first does |
| Deleting the 80 ms after which a local read is begun again | It only hands the read to the path that can hedge. The disk is not asked twice |
| One way to narrow a read that is too large | A page wants any first part of its blocks, a sum all its blocks in windows, and a search for overdrafts a split by wallet. One function would need all three as options |
| Charging the query log's new streams | Successes would pay for them just when all syncs are slow. They [go by the last sync's time](bugs/slow-syncs-fail-the-query-log.md) instead |
