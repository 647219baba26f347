# A fund whose books were never compared had no warning

**Found by** an independent test that followed up the leads of a review of 0.7.0, run by a model.

**How it showed.** `certify` and both verifiers said the same of such a package as of one whose books all agree. Only its page told.

**Cause.** Those funds were kept apart from the lines of `breaks-warnings.txt`.

**Fix.** That file names each fund that no saved run and no included certificate has compared. It does so even if the package has no run at all, since a package of that one fund would otherwise look as clean as before.

**Cost.** A package of holdings alone has one more file and a warning.

**Test.** `a_package_warns_of_its_own_funds_only_and_of_each_that_nothing_has_compared`.
