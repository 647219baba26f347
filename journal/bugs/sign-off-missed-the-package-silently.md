# Nobody was told that a sign-off or a run missed the package

**Found by** an independent test of the audit features of 0.7.0, run by a model, and a test of the console.

**How it showed.** After a colleague had saved the same period in another register, `explain` and `approve` printed `approved` beside the period's name. The package had only an open break. The console showed none of a package's warnings.

**Cause.** Each client worked out its own remarks, and left out the period of the break's own run.

**Fix.** The server words the warnings, in `workpapers/src/reach.rs`. A sign-off and a listing tell of a superseded break, and a sign-off tells of a run of no closed period. A saved run tells which register it has replaced, or which period it has just missed. A package's reply has its warnings in a header.

**Cost.** Each listed break of a closed period looks up its fund's last run.

**Test.** `a_run_in_another_register_loses_no_break_and_whoever_it_affects_is_told` and `a_run_or_a_sign_off_that_is_in_no_package_says_so`.
