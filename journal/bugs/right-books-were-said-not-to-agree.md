# A package said that right books do not agree

**Found by** an independent test of the audit features of 0.7.0, run by a model.

**How it showed.** Two funds shared a run, and only one had small differences. The package of the other said that its books do not agree.

**Cause.** The run had one flag for all its funds.

**Fix.** It keeps each fund's part of the small differences' value. A package, and a limited analyst, are told only if their own funds reach the threshold.

**Cost.** A run that 0.7.0 saved has no such parts, and gives the warning for all its funds until it is saved again.

**Test.** `a_package_warns_of_its_own_funds_only_and_of_each_that_nothing_has_compared`.
