# Dates with a time of midnight got false breaks

**Found by.** An independent test of the audit, run by a model.

**How it showed.** A ledger agreed as a workbook. The same cells as CSV, with `2025-05-30 00:00:00`, had four breaks.

**Cause.** A workbook's midnight was read as a date, and a text's as one second. Such a row could not stand for a day's receipts, and its window ended nearly a day early.

**Fix.** Midnight stands for its whole day, in the one place that turns a written date into moments, with or without a zone.

**Cost.** A transfer that really was booked at midnight has a day's leeway, as it had in a workbook.

**Test.** `a_date_stands_for_all_the_moments_that_it_could_mean`.
