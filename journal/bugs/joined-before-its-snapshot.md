# A member said that it had joined before it had saved its first snapshot

Found by CI on a slow disk: `members_may_move_in_turn_each_as_soon_as_the_last_has_joined` saw `has_joined`, and then an empty list of members.

Every member but a generation's founder starts empty and is sent a snapshot. openraft's metrics show that snapshot's membership as soon as its core
accepts it, while the state machine is still syncing the file. `has_joined` read only the metrics. So for the length of one sync a member that had
nothing on disk counted as caught up, which is one of the things that `/readyz` asks. No answer was wrong, since each is confirmed by itself.

The first guess was that the test was at fault: the generation might have ended between its two calls. That needs a second founding within
microseconds. With syncs slowed to 800 ms the real cause showed at the first try.

A member has now joined only once it has applied the membership that lists it. `a_member_has_joined_only_once_it_has_saved_the_snapshot_that_lists_it`
fails without that.
