# Members answered from a ledger that they had been told was old

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** All three members were restored from copies, and an intact node without the ledger role told them of a newer commit as
they started. They accepted a revoked token until that node asked again: for 10 to 30 ms, or for as long as it was stopped.

**Cause.** What a member heard only made it wait for the other members. Once all had answered, it was forgotten.

**Fix.** A member keeps the last commit that it is told of before it has caught up, and passes it on in its announcements. It checks that
commit at every question, as it does the caller's own. So a leader that lacks it raises the conflict before it confirms a read, and a
voter that lacks it confirms none. Raising the conflict as soon as all have answered would be simpler, but a witness can be newer than
those answers when other members have just begun to commit.

**Cost.** One more comparison for each question. What was heard is not saved, so it is lost if every member restarts before the conflict.

**Test.** `a_loss_that_starting_members_were_told_of_stops_them_before_any_read_though_the_witness_is_gone`.
