# Where the time goes at 11B events

## The questions

One machine has 60 GB of disk and no links, so it holds under half a billion events. It cannot answer these:

1. *With the index by account, how many events a second does a held core certify at 11B events, with the brief's faults, and where does the rest of its time go?*
2. *Does a wallet still cost one read at that size?* That is the target's 2,000 questions a second, imports, and a new fund of a million wallets.
3. *What do clients see when a zone is lost at that load, when the rest restart without it, and after every disk is lost?*

A rented machine has 23 GB of free disk whatever its cores, so disks decide the smallest cluster. Two copies of about 70 bytes an event, on disks that are at most 80% full, and room for merges, need 96 nodes.
The bucket also keeps replaced runs for ten minutes, which makes about 120 bytes an event and 78 machines. [The script](../benchmarks/machines/README.md) was rehearsed with 15 processes, and then on the fewest machines that have one of each role.
