# Full stores waited for room that would never come

These were known issues of 0.5.0, from our own runs with small disks.

## How it showed

In a cluster that was 90% full, a wiped disk was refilled only to 82%, and its `/readyz` failed. And stores with disks of about ten times their largest file were often marked full in a backfill.

## Cause

Repair kept 15% of each store free for new blocks. But a commit needs two stores, so room that only one has is of no use.

A disk that refuses a write counts as full until that write would fit. Reading that rule showed a worse case than the known one. Eviction may stop with only a fifth of a cache free,
so a store that had refused a larger write took no writes for good.

## Fix

A store takes copies of files that lack one up to 92%, while every other store is that short of room and has more. A cache takes writes again once a tenth of it is free.

Letting all repair go to 92% would have been simpler, but the loss of a zone would then take most of the tip's room.

## What stays

A store is still marked full for a second or so when writes meet. Reserving room across the cluster would prevent that, at the price of a call to each store for each write.

Three nodes with disks of 80 MiB stored 15M events in 52 s, and with 60 MiB, 8M in 32 s. In each run, stores were marked full twice. In the second, counts and sums over events and transfers
equalled those of a cluster with room. In the first, a heavier query got no answer in 60 s from a debug build on two cores, and why was not looked into. The first report had six nodes and 50M events, and was not repeated.

In both runs a merge of the locator found no store with room for it, and kept trying. Look-ups are then slower, and still right.

## Cost

A cache may be marked full again each time that the large write is tried.

## Tests

`an_empty_disk_is_filled_as_far_as_the_others_are` and `a_cache_does_not_wait_for_more_room_than_eviction_makes`.
`known_issue_a_write_of_over_a_fifth_of_a_cache_may_never_find_room` shows what stays.
