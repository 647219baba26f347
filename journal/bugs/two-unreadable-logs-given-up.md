# Two members gave up sound logs, and one restart then stopped the ledger

**Found by** an independent test of the ledger's members, run by a model. No release has it.

**How it showed.** Two of five members started while their logs gave EIO for a few seconds, and both set them aside. A third restarted
just then. It never got enough answers, and a restart of all did not help.

**Cause.** A member could give up its log whenever most voters had caught up. We had asked whether the others could go on, but not
whether they could start again: a start bears only one emptied voter.

**Fix.** A log is given up only if every other voter answers under its own ID. One that cannot read its log, or has given it up, does
not. They need not have caught up, since after a restart of three voters they cannot without this one's answer.

**Cost.** A member with an unreadable log stays down while another voter is down or unreadable.

**Test.** `unreadable_logs_are_kept_while_the_others_could_not_bear_a_restart_without_them`.
