# A rounded receipt that recurs, booked in two rows, got false breaks

**Found by.** An independent test of the audit, run by a model.

**How it showed.** A fund received about 1,000 each day, and booked 600.00 and 400.00. Under `--places 2`, nine rows in ten or more were breaks.

**Cause.** Free movements were kept by amount and then time. With exact books one range of that set is one amount's movements in the window. With rounding it spans many amounts at all times, and only its first 32 were tested for their dates.

**Fix.** They are kept by bands of half a last place, and then by time. Each band near the sum is searched within the window, and the earliest movement that fits comes first, as it does with exact amounts.
Testing the dates before taking 32 would have been one line, but would go through the whole year for each of a date's 247 subsets.

**Cost.** It moves breaks, so it is a fourth version of the rules. Certificates of 0.7.0 are replayed under the third.

**Test.** `a_rounded_receipt_that_recurs_is_matched_with_its_parts_on_every_day`.
