# A row that was moved to another date kept its approval

**Found by** [an independent test](../independent-check-of-0.7.0-audit.md), run by a model. No release had it.

**How it showed.** A receipt was booked a few days before it moved, across the period's end, and "in transit" was approved. The next books had it over a year earlier. The package showed that date as approved, with the same note.

**Cause.** Such a break is known by its movement, and reopened only if its amount changed. But what is wrong with a `wrong_period` row is its date.

**Fix.** It also reopens if that date changes. Other kinds do not, since the order of the books decides which of two equal rows is the `duplicate`.

**Test.** `a_row_in_the_wrong_period_loses_its_sign_off_if_its_date_changes`.
