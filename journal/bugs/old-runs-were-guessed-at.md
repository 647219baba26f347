# What a run of 0.7.0 had not kept was guessed

**Found by** an independent test of clearing and packages, run by a model, before any release had the code.

**How it showed.** In four ways, after an upgrade.

- A run that was saved after a dispute's resolution was called disputed, and could not be approved or packaged.
- A package did not warn of a run's rounding.
- The certificate of that very run was said to be of other books.
- One client's exact books were said not to agree, because of another's small differences.

**Cause.** Each new field of a run had a default, which was read as a fact: no resolution, no rounding, and one total for all funds.

**Fix.** A missing field now means that it is unknown. Only a restore resolves a dispute, so a run from after the last restore is later than every resolution. Any other old run of those blocks is refused, in words that claim no more than that.
A package says that a rounded run of transactions did not keep its rounding, and leaves rounding out when it compares a certificate with that run. It says that books disagree only if it has all the run's funds.
If it has only some, and they have breaks, it says that their share is unknown. Both warnings ask for the run to be saved again.

**Cost.** The order of an old run and a restore is read from two machines' clocks. An old run between a resolution and a later restore must be saved again. `material_in_aggregate` is null for a limited user if it is unknown.

**Test.** `a_run_of_0_7_is_disputed_unless_it_is_later_than_the_last_restore` and `a_package_tells_what_a_last_run_of_0_7_has_not_kept_of_its_own_funds`.
