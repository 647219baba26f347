# Beside full stores one refused question kept returning and added nodes out

**Found by** an independent test of nodes and their disks, run by a model.

**How it showed.** The stores were full, and a question got 503 because one spool alone had room for it. From then on no node that returned or was
added became ready or took entries. Once only one of the old spools had room, every question got 503.

**Cause.** It came with [the fix of a false loss](full-stores-name-a-false-loss.md). A round that stores nothing offered an entry's second copy to one
spool only, and committed nothing if that one refused, or if a spool had a damaged line. A spool takes entries only after a committed round.

**Fix.** The copy is offered to each spool in turn (`query-log/src/copies.rs`). If none takes it, or a line is damaged, the round still commits when a
node waits for it. If a copy is lacking, that round's lapses and restarts count in the next one too (`coverage::carry_over`), so a later loss of the
lone copy is named.

A node that is silent in such a round was at first not carried over: see [missed-spool-hides-a-loss.md](missed-spool-hides-a-loss.md).

**Cost.** After such a round, a restart counts against a disk that is lost later, until every entry has two copies or is stored.

**Tests.** `beside_full_stores_a_lone_entry_is_copied_to_whichever_spool_has_room`,
`an_entry_that_cannot_be_copied_keeps_no_node_out_and_its_loss_is_still_named` and `beside_full_stores_a_damaged_line_keeps_no_node_out`.
