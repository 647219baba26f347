# A verdict could be silent on breaks, and on doubtful matches

*Partly reversed: [rows that cancel are now breaks, and more rows no longer widen the tolerance](errors-that-cancel-pass.md).*

**Found by.** An independent test, run by a model.

**How it showed.** A package that included a reconciliation with a break was `ACCEPTED` with no warning. So was that certificate alone, by `verify.py`.

Books with an invented receipt of 9 million in March and its payment in October, both under the hash of a real transfer, got `breaks: 0` and no warning. Nor did a verdict say whether any row had a hash at all.

**Cause.** The count of breaks stood only in a certificate's title, which a package's verdict and `verify.py` do not print. All matches were counted alike.

**Fix.** Breaks are a warning, so a package counts them with the others. The matcher counts the rows that match with no hash, and those that have more going in and out than their transaction did. Both are warnings, and a replay proves the counts.

Such rows could have been made breaks. But a reversal, or a sale that is booked gross with its fee, has the same form, and many honest books have no hashes.

**Tests.** `a_package_s_verdict_says_that_one_of_its_reconciliations_has_breaks`, `matches_that_could_hide_an_error_are_counted` and `both_verifiers_give_as_many_warnings`.
