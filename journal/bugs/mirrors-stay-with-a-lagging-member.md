# Mirrors stayed with a member that was behind

**Found by** an independent test of the mirrors on narrow links, run by a model.

**How it showed.** One follower of three could receive only 2 Mbit/s while 200,000 wallets were imported. Three of eight sound query nodes refused every question for 10 s, though the other two members were up to date.

**Cause.** A member serves mirrors as long as it is in touch with its leader, and its idle pieces show that it is alive. A mirror kept a feeder that answered its probe at all, even if the answer was that it lacked the revision.

**Fix.** A mirror turns to another follower once that has had, for a second, a revision which its own member lacks. A member is judged only against the others, since in an import all of them may be late, and the leader should not get their mirrors.
The leader's answer to each heartbeat now counts as a reader, so a mirror that nobody asks leaves too.
My first version left at once. Among 64 nodes, up to 52 mirrors then changed their member within two seconds of a large import's end, towards whichever had applied it first.

**Cost.** While a mirror is behind, it probes its member three times a second, and the other followers if that lacks the revision.

**Test.** `mirrors_leave_a_member_that_hears_its_leader_and_is_behind`, and `scenarios/short/crowd.toml`.
