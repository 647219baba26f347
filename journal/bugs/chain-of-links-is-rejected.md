# A chain of links is rejected (open)

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it shows.** Three packages are linked a to b and b to c. Both verifiers reject them together if b ends before the last block that a's reconciliation of transactions looked at. Every pair that was linked directly verified.

**Likely cause.** The first link then rests on a log that is longer than b's, and nothing ties that to c's.

**What to try.** No fix has been tried, and no test shows it. It fails closed. Whether a link from a to c gets past it was not run.
