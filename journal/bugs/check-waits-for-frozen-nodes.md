# `check` waited minutes for a frozen node

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** With one store paused and the other copies of its files lost, `check` of 1,280 blocks took 90 s. With a worker paused
just before it, `check` had not answered after 100 s.

**Cause.** The audit read each segment's files, and the locator's, even from nodes that were listed as down, and each read ran to its
limit. A call to an auditor had no limit but the 600 s that its work may take, and each further batch waited again.

**Fix.** A segment with a file that is only on nodes that are down is reported as not checked, and is not read. A lost run of the locator,
whose failure was ignored anyway, is not read either. An auditor shows that it is working, and after 25 s of silence the rest of its
share is reported as not checked. The audit begins once the ledger has unlisted the damaged copies that the check found, or after 10 s.

**A wrong guess.** Without that wait the check still took 90 s: the audit's view listed the lost copies, so no file seemed stranded.

**Cost.** A node that is listed as down and would have answered is not read. Such a check was not clean before either.

**Test.** `a_full_check_names_the_damage_and_repair_follows`,
`an_audit_gives_up_on_a_frozen_auditor_long_before_the_limit_of_its_call` and `an_audit_does_not_read_from_nodes_that_are_down`.
