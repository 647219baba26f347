# SQL refused a period that starts before the first block

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** `statement('Oak', '2022-12-31Z', null)` got "before the first block", where HTTP gave all history.

**Cause.** HTTP had a case for such a start, and SQL resolved it as a bound.

**Fix.** Both ask `At::is_before_chain`.

**Cost.** None.

**Test.** `a_period_that_starts_before_the_chain_has_all_history`, seen to fail.
