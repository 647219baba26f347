# The checker missed a lost import, and judged nothing of six subjects

**Found by** an independent test of 0.5.0's ledger and record, run by a model. It [lost an import](repeated-import-loses-the-next.md) with no fault, on a release that had passed every scenario.

**How it showed.** No scenario could fail for concurrent changes, periods, reconciled transactions, materiality, sign-in or a change of members. After a restore only the harness's answers were judged.

**Cause.** The checker had one admin, who made one change at a time and never added to a fund. It sent none of the other requests. It could not follow a restore, since it read `ca.pem` once, and no fault changed the members.

**Options.** A search for a legal order of all changes would judge any load, but it grows with each request whose outcome is unknown, and faults leave many. Giving each edit a wallet of its own needs no search: any reading shows which edits it has.
A scenario of sign-in could have run on loopback, without the network's faults. The checker's own provider serves TLS instead, so every scenario with analysts has it.

**Fix.** Three admins edit one fund at once, send each edit twice, and repeat old ones. They also close one period on different terms. A bookkeeper plants each kind of break and each class of difference.
People sign in, lose a fund, and are signed out. The examination that runs during the faults goes on until each part has been put to the test, and a part that is lacking fails the run.
The scenarios `restore` and `members` wait for a whole examination before each upheaval, and ask for the same things afterwards.

**What went wrong on the way.**
- Materiality passed on the demo and was untested in the scenarios, whose clusters have no token list. The checker now imports one.
- Rows of books were first dated with their blocks' times. A time there stands for its whole second, which at the tip has ten blocks, so a row could be on both sides of the period's end.
- A new session is not in the archive yet, so older disks may rightly lose it. It must work only once it has worked after a later acknowledged change.
- The admins' rounds first took turns with the older random changes, and left time for about half as many of those. They now have their own thread.

**Cost.** Two more scenarios, of about two minutes each. Whether two requests overlap in the ledger is still up to chance: 0.5.0 loses an import in 6 rounds of 40, and a scenario plays about ten.
[What is still not judged](../../docs/internals/promises.md#the-checker) is listed.

**Test.** `edits_are_kept` fails on 0.5.0. `checker/test_checker.py` plants an error for each new promise, as in `test_an_edit_that_is_lost_or_comes_back`.
