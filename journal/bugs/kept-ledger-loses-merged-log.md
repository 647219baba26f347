# A kept ledger lost entries of the query log that the stores still had

**Found by** an independent check of a record under faults, run by a model.

**How it showed.** A member was down for a minute, the other two lost their disks, and its ledger was kept. None of the 50 entries that it listed
was left, though no store had lost a byte.

**Cause.** The lost ledger had merged those pieces, and the stores had deleted them. The kept one did not know the merged piece, so nothing read it,
and it was collected as rubbish.

**Fix.** A store holds every unlisted file that a lost ledger may have written (`store/src/strays.rs`) until its node's query log has seen it. A piece
is told by its frames and its index, and is stored and listed anew (`query-log/src/strays.rs`). Readers already give each entry once. The file is
the only record of what is left to do, so a restart or a store that comes late needs nothing more.

A listed piece is replaced if the recovered entries of its period make a file with its hash. The hash of the recovered piece went with its ledger, so frames
now have zstd's checksum.

**Cost.** Four bytes for each frame. Holders that take back one piece at the same moment each store it.

**What it leaves.**

- A merged piece that overlapped another in time, or that 0.3.0 wrote, cannot be made again to the byte. It stays listed as lost, and `check` fails for it, though its entries are back.
- A frame that 0.3.0 wrote is taken back with no checksum.
- A ledger that went back unnoticed collects its rival's files as its epochs pass them, until the conflict is found. That period is [named](kept-ledger-hides-lost-log.md).

**Tests.** `a_lost_ledgers_piece_is_taken_back_once_and_replaces_just_those_that_it_holds`,
`no_damage_to_such_a_piece_brings_an_entry_that_it_did_not_have` and `a_lost_ledgers_file_is_in_no_writes_way_and_stays_until_it_has_been_seen`.
