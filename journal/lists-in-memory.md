# What the lists take in memory

An independent test of the clients under real memory limits, run by a model, ended nodes of the manual's size with lists that were within their limits. The manual gave a node that serves no clients 1 GiB, and the limits let the funds alone take that much.

## What a node takes

Three nodes ran a release build, with no limit that they reached. Each import had 23,750 funds of 80 wallets, or 990,000 tokens. The figures are resident GiB on the two nodes that served no clients, in one run. "Stated" is what the ledger counts against its limits.

| List | Stated | After the import | Peak |
|---|---|---|---|
| 1.9 million wallets | 0.11 | 0.24 to 0.37 | 0.37 |
| 5.7 million | 0.34 | 0.63 to 0.81 | 0.97 |
| 11.4 million | 0.68 | 1.18 to 1.20 | 1.70 |
| 15.2 million, the last that fits | 0.90 | 1.42 to 1.44 | 2.09 |
| 0.99 million tokens | 0.15 | 0.39 to 0.43 | 0.51 |
| 2.97 million | 0.46 | 1.08 to 1.15 | 1.36 |

So a wallet takes about 100 bytes and up to 180 at the peak, and a token about 400 and 500. Three times the stated size, with 256 MiB for all else, covers every row.
A node that was restarted with 15.2 million wallets took 1.33 GiB. Its snapshot had 278 MB, and its Raft log 573 MB.

The manual's "1 GiB, which is about 20 million wallets" was wrong too, unless the funds are large. A fund counts 1.25 KiB beside its wallets.

## Options

- **Lower the ledger's limits.** They decide whether a change is committed, so they must be the same on every node and in every replay. Limits that fit 1 GiB would refuse lists that large machines hold today.
- **Put each node's memory in the ledger.** That changes a format, and the figure goes stale when an operator raises a control group's limit.
- **Ask the nodes before an import.** Chosen. The node that takes the request asks every node that is up for its resident and free memory together, and refuses with the name of the smallest. It asks only if the lists would pass 16 MiB.

Free memory alone would be the wrong measure. It falls with each large question, and the allocator keeps freed pages for 30 seconds, so the same import would pass or fail by chance.

The check is a guard, and no reservation. A node that is down is not asked, two imports at once do not see each other, and nodes that share a machine each count its free memory. A node that passes may still be too small for its jobs beside the lists, which is why the manual adds the two.

## The peak

A digest of the token list used to collect its rows and then encode them, about 60 bytes a token at each import. It now hashes them as they are encoded. With 2.97 million tokens the peak was then 0.97 to 1.04 GiB in two runs, but in a development build whose imports were slower, so the allocator had more time to give pages back.

A snapshot is still encoded into one buffer that grows by doubling, and by reading that is most of the funds' peak. Writing it to its file in parts was not tried.
