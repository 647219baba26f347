# One idle cursor left other users' wallet questions with no reply

**Found by** an independent test of a node's own threads and resources, run by a model.

**How it showed.** Beside one open cursor over `wallet_balances`, 27 of another user's 30 questions about wallets got no reply in 20 s.

**Cause.** A table of the holdings index reads up to 64 lists at once, and those ran only while its rows were being read. When the
client stopped reading, they stopped wherever they were: in one of the node's slots for scans, or with a place in a cache that
others then waited for.

**Fix.** Each part of a list is made in a task of its own, so one that has begun is finished whether or not anyone reads. The next
begins only when it is asked for, and closing the cursor stops them all.

The other streams that a client drives were read for the same mistake. The shards of a large answer, searches of located pages, reads
from the stores and the parts of a wide query already run in tasks. The two permits that a slow client can hold, for a question that
is begun early and for books that are read as they arrive, are only tried for, so nobody waits for them. A file that is spooled for
a client keeps its room on the disk for at most ten minutes.

**Cost.** A task for each part. An idle cursor holds a finished part of each list that was under way.

**Test.** `an_idle_cursor_over_many_wallets_keeps_no_slot_of_the_index`.
