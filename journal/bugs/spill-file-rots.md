# Damage to a spill file came back as a certified answer

**Found by.** An independent test of a node's own threads, logs, clock and spill files, run by a model.

**How it showed.** One flipped bit in a wide query's spill file gave other totals, or an error that blamed the query.

**Cause.** Nothing checked what was read back. That held for the rows between stages, for DataFusion's sorts and aggregates, for
exports that wait to be sent, and for uploaded books.

**Fix.** All four keep an XXH3 checksum of every 16 KiB in memory (`store::Checksums`), and check each read against it. Damage
fails the request with `unavailable`, and is logged.

**Cost.** Every such byte is hashed twice, a read is widened to whole pages, and 16 GiB of files take 8 MiB of memory. The time
was not measured.

**Test.** `damage_to_spilled_rows_gives_no_wrong_answer`, `a_file_that_the_disk_damages_is_not_sent` and
`any_range_is_read_as_it_was_written_or_not_at_all`.
