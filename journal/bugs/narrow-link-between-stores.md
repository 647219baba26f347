# A narrow link between stores failed transfers, and a lossy one was trusted again

The first was found by looking for [the archive's mistake](narrow-link-to-the-archive.md) elsewhere. The second was an old lead from an independent test, run by a model.

## How it showed

In tests behind a relay, a write of 7 MB at 400 KB/s and a read of 1 MB at 80 KB/s failed, though bytes moved all the time.
With a relay that lost only full packets, a writer complained of the store and withdrew the complaint within seconds. So the store would be writable and not by turns.

## Cause

Reads, writes and the query log's copies had a fixed time. The test write that ends a complaint was a short message.

## Fix

`Peers::transfer` counts its time from the last 32 KiB that moved. The test write carries 128 KiB.

Every call could have been given that rule. But consensus and the query log's writers leave a slow peer on purpose, so it is the caller's choice.
Bytes that are sent again to a store that has refused them are no progress, or a write to a full disk would never end.

Another old lead was a link that passes pings, stalls large reads and is never relayed. That was about the query log's relay, which has since been removed.

## Cost

The last 800 KB of a write are in the kernel's buffer, and still have a fixed time. That is at least 11 s for files, and 3 s for the query log's copies.

## Tests

Those in `store/tests/store/links.rs`.
