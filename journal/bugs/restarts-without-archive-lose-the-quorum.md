# Restarts lose the quorum while the archive is gone

**Found by** an independent test of the core under recorded load, run by a model.

**How it showed.** Six ledger nodes had no archive. One voter was down for 20 s and came back as a standby, and a second stayed down. Two more were restarted in turn. Five of six nodes ran, and every question got 503.

**Cause.** The voters' names may be only one change ahead of the record. The leader worked out the best voters, and then dropped that change if it broke the rule. A restarted node needs a change too, of its ID alone.
That was always bundled with the standby's promotion, and dropped with it.

**Fix.** The rule is now part of the choice. While the record is behind, the leader proposes the same names with their newest IDs.

**Test.** `restarted_voters_get_their_seats_back_while_another_change_of_voters_waits_for_the_archive`.
