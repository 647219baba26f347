# A member with a nearly full disk forced a new term every second

**Found by** reasoning about the restart rule, in [the journal of consensus](../consensus.md).

**How it showed.** A member had room for its log's header and none for the next entries. It started again every second, and each
start made the leader give up its ballot. In a test, six refused writes cost six starts.

**Cause.** After a lack of room, a member waited only for a snapshot that it had failed to save.

**Fix.** It also waits until a test file of twice the refused entries' size can be written, and otherwise tries once a minute. The
set of start numbers is still never pruned, and the log is still bounded in entries and not in bytes.

**Cost.** A member whose log could have reused its own pages may stay out for a minute.

**Test.** `a_member_with_no_room_for_an_entry_starts_again_only_once_it_would_fit`.
