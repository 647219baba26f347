# The store

*Partly reversed: [copy-sets](copy-sets.md) replaced the ring of partners.*

## The problem

Three synced copies stand before every commit, so the store is on the path of both headline numbers: CPU per event in
backfill, and lag at the tip when a node goes silent. The survey that preceded the design measured three S3 servers. Two
lost acknowledged objects on a simulated power loss, and all three stalled for 20 s or more on one silent node. Files are
immutable and the ledger already lists them, so a store needs no consensus of its own, and we wrote one.

Figures here come from `cargo bench -p store`: three stores in one process, TLS on loopback, one ext4 disk, a 32-core
virtual machine that was busy with other builds (load 13 to 27). They compare designs; they are not product figures.

## Writes: race a stalled store, do not time it out

A time-out has to be short to protect the tip and long to survive a busy disk, and in a cluster of three it has nowhere
else to go. So a stalled write is left running, the next store is started beside it, and the first three receipts win.
The loser's file is unlisted and is collected.

A sender cannot tell a paused process from a long `fsync`: the kernel accepts a small upload either way. The receiver
therefore sends a pulse every 40 ms while it works, and silence and slowness have separate limits. A store that lost a
race goes last for 3 s, so that a paused partner costs one tip block 160 ms and not every block until the ledger notices.

There are no temporary names. A torn file under its final name was never acknowledged, so no commit can list it. That
saves a rename, and lets the files and their folder be synced at the same time. A tip segment of four files on three
nodes takes 2.6 to 2.8 ms at the median. Past a paused partner, the worst of 100 took 170 ms and the median did not move.
Beside bulk writes that ran flat out on the same disk, the median was 21 ms and the worst 185 ms.

## The page cache was half of the cost

The first version (0348df6) used ordinary writes. In its profile TLS and hashing had 7% each, and the
kernel's clearing of fresh pages had 21%: in a virtual machine, a page that the guest has not touched yet is expensive.

| 25.6 MB segment, three copies | CPU-s per GB, three alternating runs |
|---|---|
| Ordinary writes | 16.1, 16.6, 15.5 (9.9 and 11.9 in earlier, quieter runs) |
| Direct writes on the two partners | 9.6, 8.2, 8.4 |
| Direct writes on all three (kept) | 7.6, 7.1, 7.1 |
| The same, with 256 KiB socket reads and 1 MiB pieces | 7.0, 6.8, 7.1, against 7.6, 7.6, 6.8 beside it |

At 55 bytes an event, that is 0.39 µs instead of 0.88. The larger buffers were within the noise and cost memory on every
connection, so they went. What is left is spread out: copies, mostly inside rustls (22%), AES-GCM (12%), BLAKE3 (11%, once
per node), waking threads (14%), and the loopback socket.

The price is that a large file is cold when it is first read. Files under 1 MiB, tip files and the last part of a large
file, where the Parquet footer is, still go through the cache. A machine whose cache pages are already warm will gain
less than this one did. The scrubber reads directly too: through the cache it would check memory and not the disk.

## One copy fewer, and little to show

On two pinned cores a put cost 3.4 to 4.3 CPU-s per GB, far less than on 32, where much went to waking threads. We counted
the copies of a received byte: the socket's buffer, rustls's record buffer, its plaintext, our piece, and the aligned block
for the disk. The last two are now one: the store lends `net` its aligned buffer, and has each large file start a piece. The
writer's own copy goes to the device from where it lies, if that is aligned.

Two alternating runs showed a gain of 24%, and the next three -22%, 4% and 4%: the machine was too busy for seconds to mean much.
So we counted samples in units of BLAKE3's, whose work is the same in both:

| Three copies of 25.6 MB | Copying | Hashing | AES-GCM | Socket calls | Write, sync, open | Page faults | Futex | All |
|---|---|---|---|---|---|---|---|---|
| Before | 2.09 | 1 | 0.73 | 1.70 | 1.22 | 0.61 | 0.25 | 8.6 |
| After | 1.78 | 1 | 0.72 | 1.50 | 1.45 | 0.51 | 0.18 | 8.3 |

That is 3%, or 7% without a rise in `open` that came from the file system's search past recently deleted inodes. No stage is left that
could simply go: rustls copies each record once on each side even in its unbuffered interface, and each holder must hash
what it acknowledges. Kernel TLS was not tried.

## Reads: a list of chunk hashes

One hash over the file would make a look-up read 100 MB. With a hash for each 64 KiB, and the file's hash taken over that
list, a 4 KiB read takes 0.11 ms locally and 0.25 ms from another node. The list needs no sync and no trust, because the
ledger's hash vouches for it and the file can give it again. The holder checks the bytes, not the reader: nodes do not
lie, TLS covers the wire, and it is the holder that must report the damage.

With 8 MiB of read-ahead, the kernel fetched much that nobody wanted. Cold reads of a 26 MiB file, as means of 30, without and with
`POSIX_FADV_RANDOM`: its first 64 KiB took 0.25 and 0.06 MiB from the device, three columns 9 and 8, and twelve pieces in a row 24 and 12,
in 10 and 14 ms. The whole file cost 10 and 16 ms of CPU. So only a read of a part gives that advice.

## Collection

A copy need wait for readers only if it was ever listed. A node cannot know that: it looks at the
ledger twice a second, and a tip file can be listed and rolled back between two looks. So every unlisted copy waits until
the reader floor passes the last unlisting known when it was found. Garbage stays a few seconds longer, and no history
has to be kept, even across a restart.

## A failed read is not a lost copy

One `EIO` once had a copy reported, unlisted and deleted, even a file's last. So did a start on a bare mount point, once the disk
was back. A segment could be fetched again if a source still had it; a piece of the query log was replaced by a note within 5 s. The opposite
mistake stood beside it: `EACCES` or `ESTALE` counted for nothing, so such a copy was never repaired, and one file that could not
be `stat`ed stopped all collection on its node.

Reading again only makes that rarer, since a fault can outlast any number of tries and strike all three holders. We weighed three cures:

| Cure | Outcome |
|---|---|
| Never unlist a last copy | Rejected. Ingest, the index and `gaps` learn of a loss from an empty list, so a segment that is really gone would never be fetched again |
| List suspect copies apart in the ledger | Rejected. It changes the snapshot format, and cannot help a disk that was absent when it was reported |
| Unlist at once, keep the bytes, and let the holder take the report back (`Regain`) | Kept. Nothing is written to the failing disk, and a hash settles every doubt |

After a restart a node no longer knows which file an unlisted name was a copy of. A first copy bears the file's ID. For a repaired one the
candidates are the older files of that size that are short of copies, and the hash decides. One loop both deletes and regains, so neither
can overtake the other. Since a report can be taken back, a refused folder's copies are now reported too, after the usual grace.

The price is in the query log. A lost piece has to stay listed, so its note is made at each reading and bears that time:
`--since` can no longer leave an old loss out. (Reversed: the ledger now has [each piece's period](query-log.md).)

On a demo of three nodes we had `strace` fail every `pread64` and `preadv2` with `EIO`, and ran a full check. The log then showed two lost
pieces. Thirty seconds after the fault ended it showed none, had its entries again, and the check was clean.

The first draft reported every copy when the folder could not be listed. Where the files could still be opened, it would have lost and regained
them for ever, so each is now looked for by name.

Two weaknesses were found by reading, and left:

- A `Regain` that timed out may still be applied after its spare has been deleted. That deletion needed the file to have its copies, and
  the absent copy is reported at the next read, confirmation or sweep, so the file loses nothing.
- `nodes remove` does not know of spares. Refusing while any file has no copy would refuse for ever after a lost piece of the query log,
  and make a habit of `--force`. An exact guard would have to ask the node, which may be dead.

## Repair with no coordinator

Every node has the whole catalogue, so each works out its own share: a lot, hashed from the file's lease and the node's
name, picks one holder to act and one store to receive. Repair, draining, surplus, zones and rebalancing are one step,
"add here, drop there", from a pure planner. It follows the catalogue by structural diff. With 200 nodes and 100,000
files a first pass takes 26 ms, a pass after 20 changes 0.12 ms, and an idle one 0.05 ms.

Stable partners keep connections few, and make it unlikely that three random losses share a file. They also mean that
only a dead node's four neighbours hold its data, so it was rebuilt at 200 MB/s however large the cluster was, until
[placement](placement.md) changed. A file with one live copy left at first waited out the same 30 s as any other, and is now copied at once.

Mistakes on the way:

- **Rebalancing did nothing in a large cluster.** Each heavy node owes a light one its share of the excess, so that all
  of them acting at once cannot overshoot. In a model of 150 nodes each share was less than half a file and was rounded
  down: the new node got 0 files of 30. Shares are now rounded at random.
- **Rebalancing left some nodes heavy.** A test with real sockets stalled in three runs of four. From the code: the three holders
  of a file all chose it at once, only one move counted, and once the new nodes were no longer light, nothing moved for
  the sake of a heavy one. Each holder now starts with the files that its lot gives it, and being heavy is a reason too.
- **A refused folder reported its copies as lost.** That looked honest. But with the wrong disks mounted on several nodes
  it would unlist every copy, and putting the right disks back would then have them collected. It reported only
  the problem until reports could be taken back. The same reasoning put the node's name in the folder's identity.
- **A cluster was first known by its signing key.** A restored cluster has the same key and counts its epochs from 1 again,
  so it would have adopted its predecessor's files under the same names. It is now known by the request that founded it.
  The identity is the folder's name and not a file, so that a flipped bit cannot lock a node out.
- **A write could give up without spilling**, if its partner failed more than 5 s after the others had finished. Found by
  reading the loop again.
