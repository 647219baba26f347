# A round whose slot was answered late has no copy on a store

**Found by** an independent test of the core under recorded load, run by a model.

**How it showed.** The bucket stored a slot of the query log, and replied after over 10 s. That round was on no store for up to six hours, with `status` clean. A loss of the archive then lost its entries.

**Cause.** Only the writer gave a round its copies, and only if it heard that it had won the slot. The next collector went on from that round, and let the spools drop its entries. A writer that dies there leaves the same.

**Fix.** A collector that finds a newest round which no spool remembers gives it its copies first.

**Test.** `a_round_whose_writer_failed_at_its_slot_gets_its_copies_before_the_spools_let_go`.
