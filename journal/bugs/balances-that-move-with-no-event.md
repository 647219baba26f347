# Balances that move with no event: no fix is possible

**Found by.** A model's reading of the code and the manual, for the list of known bugs. It had not been run.

**How it showed.** A token that changes balances without emitting anything is reported by its events, certified and with no
warning.

**Cause.** Corvid's headers commit to events and their counts, and to no state. Its endpoints have no call for a balance.
Take two chains that differ only in that one token silently doubles its balances: every header, body and checkpoint is the
same. Whatever reads them gives one answer for both, and it is wrong for one. A warning for every token would say nothing.

**Fix.** None is possible from this chain's data. What could be mended was the claim: every verdict and page now lists, as
only attested, that tokens' real balances follow their events. Reconciling against a custodian's books shows such a token as
a break.

**Cost.** None.

**Test.** `known_issue_a_balance_that_moves_with_no_event_is_reported_by_its_events` shows it.
`the_rules_are_called_attested_whatever_the_file_leaves_out` checks the line.
