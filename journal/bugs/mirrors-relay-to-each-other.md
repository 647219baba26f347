# Two mirrors pass the beginning of a snapshot back and forth

**Found by** the tests of conflicts on a starved machine. Two nodes got no state for 90 s or more.

**The cause.** The root of a tree of relays lost its feed just after a snapshot began, asked again, and was sent to its own child. Each took the other's beginning for a new
snapshot and passed it on. A relay's patience ran only while it was idle. We first suspected the leader, and a deadlock.

**The fix.** A mirror leaves a relay at its fourth beginning, and asks a member. In 388 starved starts none then hung, against one in the first 54.
`a_mirror_leaves_a_relay_that_only_ever_begins_a_snapshot` failed without it. [A rule of pace](../mirrors-go-by-progress.md) has since replaced the count.
