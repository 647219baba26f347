# Refused SQL had the SQLSTATE of bad data

**Found by** an independent check of a record against every promise, run by a model. 0.3.0 has it too.

**How it showed.** The manual gives `0A000` for SQL that is refused by name. `string_agg` with no order, `sqrt(amount)`, a comparison of arrays and others got `22000`.

**Cause.** Only the table of supported SQL raised `Unsupported`. Each refusal of a combination was written later, as a plain `Invalid`.

**Fix.** Every refusal of what PostgreSQL would answer is `Unsupported`. Over HTTP the code is still `invalid`.

**Cost.** A driver raises another class of exception for these, such as psycopg's `NotSupportedError` in place of `DataError`. A call whose argument types PostgreSQL would refuse too gets `0A000` as well.

**Test.** `a_refused_combination_is_unsupported_and_no_fault_of_the_data`. The record's script showed the bug before the fix.
