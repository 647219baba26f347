# A chain of links is rejected (no bug)

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it shows.** Three packages are linked a to b and b to c. Both verifiers reject them together if b ends before the last block that a's reconciliation of transactions looked at.

**Why that is right.** The two links prove that c has b's blocks. They say nothing of whether c has the later block on which a rests, so c could be of another history.
The rejection asks for the link from a, and with a link from a to c both verifiers accept all of them. We ran that.

The manual spoke only of two periods. It now says to link each to the latest.
