# Costly questions of many users were refused only after the longest wait

**Found by.** A load test on one machine, with 100 users.

**How it showed.** Hundreds of questions were refused only after 8 s, with "other questions have held every turn". Small SQL queries, which may wait 60 s, seemed to get no reply at all.

**Cause.** Each user had at most one question waiting, which always counted as a burst. The rule for crowds applied only while turns ended quickly: costly work was left to wait, on purpose.
But overload makes all work costly, so the rule went off when it was needed. The test of many users had only cheap questions.

**Fix.** If a queue has stood for 2 s, eight other users wait in it, and fewer turns than that end in 4 s, a question is refused on arrival. One that can have a turn at once still gets it.
For wide queries and uploads the crowd is 64 users, since those are expected to take long. On virtual time, at ten times the capacity, 540 of 600 questions were refused late before, and none is now.

**What failed.** The first fix also shortened the queue for cheap questions. A flood of 1,000 users then got 2,680 prompt answers where its test wants 2,700, so that part was taken back.

**Cost.** If many slow questions end together, some that were refused would have had a turn in time. [The figures](../overload.md).

**Late answers.** Many users together get twice the least number of turns, which is 32 of a kind on a small node. If the bucket or the cores suffice for one question a second, each of those takes half a minute, and a client that waits 15 s sees silence.
So while eight users are being refused, each turn that takes over 4 s leaves one fewer, and each prompt one adds one. A turn of over a minute does not count, so long questions shut nobody out.
Three earlier forms failed on virtual time. Starting every crowd with few turns refused a burst that must be answered. Deriving the number from the turns that had ended never came down, since those end in batches. Holding back those who waited already refused them late.

**Later.** That rule left the first half minute of an overload as before, and [another](../prompt-refusals.md) has replaced it.

**Test.** `costly_questions_of_many_users_are_answered_or_refused_at_once` and `a_lasting_overload_by_many_users_gets_the_capacity_in_timely_answers`. `a_burst_of_many_users…` and `a_crowd_keeps_nobody…` guard what must still be answered.
