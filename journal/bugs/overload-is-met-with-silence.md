# Overload was met with silence

**Found by** load tests of 0.6.0 and 0.7.0, and again by an independent test of 0.7.0 under load, run by a model.

**How it showed.** At five times a slow disk's capacity, a third of the pages of movements got neither an answer nor a refusal in 15 s. Other answers took over 4 s.

**Cause.** A crowd got 32 turns of each kind on every node, however slowly they ended, and a turn had no deadline.

**Fix.** Those who overload a node get only the turns that end soon, and their late questions beyond those are refused. [The design, its figures and what is left](../prompt-refusals.md).

**Cost.** A flood on that disk gets about 40% fewer answers than it did when they were late. If over 16 users of a small node each have a question of one kind running for 4 s while the disks are behind, most of them are now refused, where all used to be answered in the end. [At first that happened on an idle node too](slow-questions-were-shed.md).

**Tests.** `at_five_and_ten_times_the_capacity_each_reply_comes_within_two_seconds_and_all_is_soon_normal_again`, `kinds_and_nodes_that_share_one_disk_all_stay_prompt_in_an_overload` and `a_crowd_that_finds_turns_free_is_not_left_waiting_for_all_of_them`.
`a_long_question_is_not_shed_for_another_users_flood` and `work_that_is_slow_by_itself_gets_its_turns_back_in_an_overload` guard what must still be answered.
