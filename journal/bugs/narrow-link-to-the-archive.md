# On a narrow link to the archive, no transfer ever ended

Found in 0.5.0 by an independent test of the data path, run by a model.

## How it showed

With 48 Mbit/s to the bucket, a cluster sent 393 MiB of history three times over and had no W. With that much from the bucket, stores never evicted a last copy.

An earlier check had seen W stand for 154 s with small disks and a slow bucket, and we had guessed that the machine was starved. That trial cannot be run again, but its symptom can be had at will.
With disks of 150 MiB, 15M events and 48 Mbit/s from the bucket, 0.5.0 filled its disks, and W stood for the last 162 s of the run. With this fix, W reached the end after 96 s, and stood for 36 s at most. Each is one run.

## Cause

A request had 10 s and 1 s for each MiB, whether or not bytes moved. As many began again as had failed. Three things added load just when the link was full: slow reads were hedged, other holders stood in
for a slow upload after 2 s, and a slow write made the next one probe again. One failed read also threw away the others of its round.

## Options

| Option | Why not, or why |
|---|---|
| Longer deadlines | There is always a narrower link, and a hang is noticed later. |
| Multipart uploads | A part has at least 5 MiB. Abandoned ones cost money and need a lifecycle rule. |
| **Watch the bytes** | Chosen. The library hides a write's progress, so long writes use an HTTP client of our own. |

Watching is not enough for writes. The kernel takes 4 MiB at once, so an entry of 3 MiB seems sent and then silent. After such a write is given up, the next gets more time.
That also holds if its caller gave it up, or else each leader would hand over to the next in the middle of the same entry.

Halving the transfers whenever one is called slow was rejected: a distant bucket is slow without being crowded. They are cut only when one has taken longer than the old deadline.

## Fix

[The rules](../../docs/internals/archived-files.md#a-narrow-link) are in `archive/src/link.rs`. Progress counts in steps of 32 KiB, so looks and roll calls keep
[the fixed time that they need](slow-look-counts-as-good.md). Eviction reports what it has read every few seconds.

At first a slow write caused no probe at all. An existing test showed that the probe was also what cleared "is slow" in an idle cluster, so the periodic check still makes it.

## Cost

A write that hangs may be waited for longer: for as long as it had moved, or for up to nine minutes after three were given up in a row. A trickle of 3 KB/s keeps a transfer alive.
A link that gives one write under 16 KiB/s behind large buffers can still fail it each time.

## Tests

Those in `archive/tests/archive/narrow.rs`, `a_long_write_shows_how_far_it_has_come`, `a_write_that_was_only_slow_costs_the_next_no_probe`,
`a_last_copy_is_read_back_once_over_a_narrow_link_and_then_evicted` and `a_slow_eviction_frees_room_as_it_goes`.
