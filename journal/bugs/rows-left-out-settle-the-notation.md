# Rows that were left out decided how the others were read

**Found by.** An independent test of a review's leads, run by a model.

**How it showed.** Oak's `1,500` and `03/04/2025` are ambiguous. Another client's rows, which the analyst had left out, made them 1.5 and 3 April, and the books agreed.

**Cause.** The whole file was read, and only then narrowed to the fund. So those rows also bore on the unit and on `as_of`, and an unlisted symbol in one refused the file.

**Fix.** The reader is told which fund is asked about, whoever asks. Other funds' rows are only noted by name, and added to the totals under their own decimal mark. Once any row is left out, totals show no notation either, since they may be that fund's.

**Cost.** With `--fund`, a fund whose own rows show no notation needs an option or an edit. A large file is then read only after it has arrived.

**Tests.** `the_rows_of_a_fund_that_is_not_asked_about_decide_nothing` and `prices_and_other_funds_rows_are_read_by_the_question`.
