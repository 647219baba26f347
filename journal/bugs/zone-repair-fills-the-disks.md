# Repair after a zone's loss filled the disks, and W stopped

**Found by** a test of 0.4.0 with whole zones killed, run by a model.

**How it showed.** Six stores were 59 to 78% full. Within 30 s of one zone's loss the other four were full, and W stood until the zone returned.

**Cause.** Repair favoured stores with room, but took a full one if there was no other, and the disk let it write down to the ledger's reserve.

**Fix.** Repair and rebalancing [leave a share of each store](../zones.md#room) to new files.

**Tests.** `repair_after_a_zones_loss_leaves_room_for_the_tip…`, `a_store_that_is_nearly_full_takes_new_files_and_refuses_repairs`.
