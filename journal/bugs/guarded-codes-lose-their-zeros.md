# Guarded codes lost their zeros

**Found by.** An independent test of the clients, run by a model.

**How it showed.** In a user's own table, `="0012"` and `'0012` became the number 12, and were grouped with the account 12.

**Cause.** The test for a leading zero saw the guard, and the parser of numbers took it off.

**Fix.** The test sees the digits. A column of text has them without the guard, so that they join with bare codes. Guarded numbers with no leading zero stay numbers, since that is how long amounts are kept.

**Cost.** None.

**Test.** `a_column_has_the_type_that_its_values_show_and_every_digit`.
