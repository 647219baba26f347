# Five million wallets in one import

**Problem.** With 5M fund wallets, 0.4.0 refused the file for its size. Sent as three files, it was no longer one change, and each node grew to
1,180 to 1,450 MiB. Importing one more wallet then took 1.6 CPU-seconds over five nodes. One request of 20 MB had also cost a leader its place.

| Cause | Now |
|---|---|
| The file was held in memory, up to 128 MiB | It goes to disk as books do, up to 1 GiB |
| An import was one request to the ledger | Parts of 32,768 rows, and one small request that makes them take effect |
| Each definition copied its fund's rows, 48 bytes each | It shares the registry's, unless two rows of one wallet overlap |
| The table of claims copied them again, and was sorted in a further copy | Slots of 12 bytes point to the rows, and are placed by a counting sort |
| Each version hashed every fund and rebuilt the whole table | A key comes from the registry's digest, and the table has layers |

## Where the parts wait

| Option | Verdict |
|---|---|
| A file in the store, which the commit names | The ledger does no I/O, and every view must have the rows at once |
| Encoded bytes in the state, as a genesis has | The last request would decode, sort and hash 115 MB on every member at once |
| Rows in the state, each fund hashed as its last part comes | Chosen. The last request only moves pointers, and compares the funds that changed. |

An import is named by a digest of its rows, so a retry finds its parts there. Nobody has to clean up after a sender that has gone: the
ledger drops its parts after 50,000 requests, or when eight newer imports are staged. If a part is missing, the last request is refused.

## Measured

One run of a five-node demo on four cores of a busy machine, with 1M events and a block every 50 ms. The file had 5,001 funds and
5M wallets with no events, a million of them in one fund. 0.4.0's figures above are from another run, with 12,000 funds.

| | |
|---|---|
| The import, from the command line | 9.0 s |
| A node's memory: before; after | 113 to 135 MiB; 692 to 882 MiB |
| The peak of the node that read the file | 1,072 MiB |
| One more wallet: time; CPU over five nodes | 26 to 40 ms; about 0.1 s |
| 2,019 other questions meanwhile | None failed. p99 17 ms, worst 174 ms. The leader stayed. |

By arithmetic, the rows take 229 MiB and the table 76. The members also keep the parts in their Raft logs for a while, which is 110 MiB.
We did not trace the rest.

## Hundreds of small imports

Nothing was changed for these, and their targets are not shown to be met. `harness onboarding --events 10000000` ran on four cores of a
machine with over three times as much work as cores, where wallets' questions were refused as busy in every run.

| One run each | An import: median; worst | Refused or timed out: other funds; wallets |
|---|---|---|
| Before the new formats | 3.8 s; 11.7 s | 0 of 8,856; 481 of 955 |
| With them, but no contract dictionary | 9.8 s; 40.3 s | 356 of 18,185; 1,239 of 2,105 |
| With the dictionary | 5.9 s; 17.2 s | 281 of 12,355; 451 of 1,286 |

The other work varied too much to tell whether the new formats made it worse. It needs an idle machine.
