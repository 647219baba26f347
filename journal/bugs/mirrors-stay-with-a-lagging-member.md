# Mirrors stay with a member that is behind

**Found by** an independent test of the mirrors on narrow links, run by a model. It is open.

**How it shows.** One follower of three could receive only 2 Mbit/s while 200,000 wallets were imported. Three of eight sound query nodes refused every question for 10 s, though the other two members were up to date.

**Cause, by reading.** A member serves mirrors as long as it is in touch with its leader. A mirror keeps a feeder that answers its probe at all, even if the answer is that it lacks the revision.
