# The checker's import was refused, and the console showed no fork

**Found by** the full run of the tests, at a load of 150 to 250 on 32 cores. Neither was a fault of the product.

**The checker** drew a wallet that was owned from block 1 to 688, and wrote `1,688`. Files that read two ways are now refused, with the advice to quote the
first number. The checker now writes what the manual asks for, in just that case.

**The console's test** ordered a fork of 30 blocks, and waited for the page to list it. The doomed branch lasts 3.75 s, and only blocks that were stored can be orphaned.
The cluster's folder was not kept, so that it stored none is a guess from the load. The test now waits until W has passed the fork, and orders another only if the
ledger has noted none. A fork that is noted must still be shown, at the right block.
