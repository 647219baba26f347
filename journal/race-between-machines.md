# Three ways to store a backfill, between machines

## The question

*How many events a second does a core certify when bytes cross real links, and which way of writing to the archive should be the default?*

One machine cannot say. There a copy costs a few system calls, the archive is a folder on the same disk, and [the ways differ by less than the noise](history-in-the-archive.md#straight-to-the-archive-or-an-upload-behind).
Between machines, [links took 38% of the cores](eleven-billion-again.md#32-workers), in proportion to the bytes. These are the bytes that an event sends to other machines:

| | Stores | Bucket | Bytes sent |
|---|---|---|---|
| 0.4.0 | 3 | No | 134 |
| Upload behind | 3 | Yes | 152 |
| Straight, beside two stores | 2 | Yes | 101 |
| Straight, beside one store | 1 | Yes | 51 |

Six nodes are the fewest that give each of three zones a choice of stores. They have two cores each, so that one MinIO's link is not the limit.
With four cores for MinIO and eight for Corvid, that is 24 cores for about a quarter of an hour.
