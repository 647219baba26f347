# A certified checkpoint's signature was NULL at first

**Found by.** An independent check of a record of clients' requests against the promises, run by a model.

**How it showed.** `blocks.checkpoint_signature` was NULL at W, and had a value a moment later, for the same block and versions.

**Cause.** The column was read from the block's record. The tip's blocks are stored before their checkpoint exists, and get it when they are merged.

**Fix.** The ledger's checkpoint stands in until then. If a certified checkpoint has not been served at all, a query of that column is `unavailable`.

**Cost.** While no endpoint serves such a checkpoint, `select * from blocks` over it is refused, as [certificates are](late-checkpoint-changes-proofs.md).

**Test.** `a_certified_checkpoint_has_its_signature_from_the_first_or_is_not_answered`.
