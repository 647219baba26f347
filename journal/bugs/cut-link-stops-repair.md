# One cut link left files short of copies

**Found by** an independent test of a record under faults, run by a model. Its script was lost, so the fault was made again from its name.

**How it showed.** One of four stores died, and a firewall cut the link between two of the others. Five files still had two copies after
100 s, although their other holder reached the target.

**Cause.** Only the holder with the lowest lot acted on a file. It turned to another target after a failure, but here there was no other.
A drain stood in the same way, since the holder that drops a copy must reach those that stay.

**Fix.** Every holder notes the files that wait for another. When the first of those has not changed for 45 s, the next holder has a
turn, by the rule that hands on other chores. A holder that is working through a long list keeps it.

**Cost.** Every holder works out a file's next step, where one did. A turn beside a holder that is only slow can make a round of surplus
copies, which are dropped later. A relieved holder's files are repaired at a round (512 files or 1 GiB) in 45 s.

**Test.** `a_holder_that_is_cut_from_the_only_target_is_relieved_by_another` and `a_drain_ends_although_a_link_between_two_stores_is_cut`.
