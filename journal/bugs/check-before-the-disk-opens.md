# `check` failed just after a start

`backfill_keeps_every_record_that_was_listed` failed once on an overloaded machine, with a check that was not clean after a loss of power. It looked like a loss, and was none.
All three stores had said `its data folder is not open`, and nothing was listed as lost or damaged.

A store syncs its folders when it opens them, and a request waits 1 s for that. Questions used to need an open store, so a cluster that answered could also be checked.
They can now be answered from the archive, and the test's check came sooner.

A check now waits up to 50 s for a store that is starting. One whose folder is refused says why at once.

Test: `a_check_waits_for_a_store_that_is_slow_to_open_its_folder`.
