# One small cache emptied the other stores

Found in 0.5.0 by an independent test of the data path, run by a model.

## How it showed

One store of three had `cache_mib = 8`. In 110 idle seconds the cluster read up to 840 MiB from its bucket, for 29 MiB of history. Some files ended on no store, so a scan got 503 once the bucket was stopped.

## Cause

Only the store itself knew of its limit. Balancing went by the disks, took it for nearly empty, and moved files to it, which it evicted. Only a file's first home fetched it back, even if that was the small store.
Writers also assumed that every store had their own limit.

## Options

Reporting the cache as the disk's capacity needs no new field. But during an outage a cache may outgrow its limit, and repair would then find no room for files that the bucket lacks.

## Fix

The ledger has both figures.

- Fair loads go by the cache, and no move takes one past 70%.
- Any store with room fetches a file if those ahead of it have none.
- While history fits twice, a large write passes over a store that would have to evict.

The same run now reads 11 MiB, and leaves no file on no store.

## Cost

A node and a command of the ledger have one more field. Two stores that are 65% to 70% full may both fetch a file. A second copy that was evicted before is not made again.

## Tests

`balance_moves_nothing_into_a_cache_that_would_evict_it`, `a_store_with_room_fetches_the_files_for_which_their_homes_have_none` and
`a_writer_whose_cache_is_small_leaves_both_copies_to_stores_that_can_keep_them`.
