# Empty disks that started in stages named no loss

This rule has been replaced by [the roster](unknown-stream-names-no-loss.md).

**Found by** an independent test of the last fixes, run by a model. No release had it.

**How it showed.** The archive was away, ten questions were answered, and every disk was wiped. Two voters of five nodes then started 15 s before the rest.
The ten entries were gone, and the log named no loss. With all five starting together, it did.

**Cause.** The rule for "every disk is new" also asked that most nodes answer. The minority's first round noted itself on their disks, so by the time that most
answered, not all looked new.

**Options.** Holding back that round would stop archiving for as long as the others are away. Dropping the condition can name a loss that is not real, if only
wiped nodes answer. That needs wiped nodes which have reached a majority of the ledger and then reach no older spool, so it is rare, and it fails closed. I dropped it.

**Test.** `emptied_disks_name_that_time_even_if_a_minority_of_them_starts_first`, which failed before.
