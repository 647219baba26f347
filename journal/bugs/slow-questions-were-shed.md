# Questions that were slow by themselves were shed

**Found by** an independent review of [the fix for overload](overload-is-met-with-silence.md), by a model that read the code. No release had the bug.

**How it showed.** On virtual time, 17 users each asked an idle node one question that took 5 s, as with a slow bucket, and only 4 were answered. A single burst of 48 users lost answers too.
The tests hid that, since most never gave up a turn that was shed, as the server does. They now all ask in the server's way.

**Cause.** Over 16 users with a turn of 4 s counted as a crowd, although nothing showed that they slowed each other.
A new test found a second way. Once eight of 80 users with slow questions had been refused for lack of turns, the questions that were running were shed too, and only 8 were answered.

**Fix.** Lateness shows a crowd only while the stores say that the disks are behind. Only then is a question from before an overload shed. All 17 and all 48 are now answered, and 39 of the 80.

**Cost.** Nothing tells a node that its cores are short. So the questions that find turns free before a flood of the cores are answered late, and not refused. The flood's later replies are as prompt as before.
The figures in [the design](../prompt-refusals.md) were not measured again.

A stricter test also put a figure on a cost that stays. While the disks are behind, a burst of 32 questions of 2 s gets one answer and 31 refusals, all within 7 s.
Asked again each second, all are answered in 69 s, where the disk could have done it in 32 s.

**Tests.** `many_users_whose_questions_are_slow_by_themselves_are_all_answered`, `a_burst_of_many_users_is_answered_if_turns_come_free_in_time`, `a_burst_that_shares_the_cores_is_answered` and
`slow_questions_that_have_begun_are_not_shed_because_others_are_refused` all fail without the fix.
`a_crowd_that_finds_turns_free_is_not_left_waiting_for_all_of_them` demanded the bug, so its disks are now behind. It fails if no crowd is ever shed.
