# The loss of one zone lost entries of the query log

**Found by** an independent test of zones, run by a model.

**How it showed.** Nine nodes were named after their zones. One zone was lost with its disks, and 100 of 900 recently answered questions were gone.
The log named a possible loss, and did so too in runs where nothing was missing.

**Cause.** An entry went to its node and the next two by name. Zones were not looked at, and entries stayed there for up to 10 s.

**Fix.** A stream's holders are chosen from different zones, and a line counts only on two of different zones. See
[the design](../query-log-in-the-archive.md).

**Tests.** `the_loss_of_any_zone_with_its_disks_loses_no_entry_and_names_none`, `one_zone_suffices_just_while_no_other_is_up`, and with real processes
`every_answer_is_logged_and_no_loss_named_while_zones_are_frozen_wiped_and_rolled_back`.
