# The console left out what the command line says of runs, breaks and packages

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** A register showed an approval that its period's package no longer had. A saved run did not say that it was of no period, or that small differences had become breaks. A package with open breaks, and an export that was only so far, each got a plain green notice. A break that was set aside had no reason, and the step that cleared one showed the old wrong amounts.

**Cause.** The console wrote its own summaries from a few fields, and the replies lacked some of the facts.

**Fix.** It shows the node's warnings and reasons with a saved run, a register, a break, a sign-off and a package. An export's notice follows the file's own heading. Steps that did not find a break show no amounts.

**Cost.** None.

**Test.** "a run that takes another register's place says so, as do that register and its break", and those beside it in the console's `told.test.js`.
