# A date was written with a midnight that its zone skips

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** On the day that summer time starts in Santiago, `to_char(date, 'HH12')` gave 12, where PostgreSQL gives 01.

**Cause.** PostgreSQL first turns the date into a time in the session's zone. Here it was written as it stood.

**Fix.** It is turned into such a time if the format has hours or minutes.

**Cost.** Those formats of a date take one more conversion.

**Test.** `a_date_is_written_with_the_hour_at_which_its_day_starts`.

**A fault of this fix** (`far-date-with-hours-fails`, found by an independent test of it, run by a model). `to_char(date '9999-12-31', 'HH24')` became an error,
since DataFusion writes an instant in nanoseconds. The instant is now turned back into the zone's wall time first. `to_char` of a `timestamptz` outside 1677 to
2262 still gets an error, as before. The test is `a_far_date_is_written_with_its_hour`.

**What this fix left.** It was wrong to think that only hours and minutes can differ. Apia skipped all of 2011-12-30, so PostgreSQL writes that date as
the 31st in any format. Every date now takes the conversion. The test is `a_day_that_the_zone_skipped_is_written_as_the_next`.

**A fault of that** (`to-char-of-date-in-zone-refused`, found by an independent test of SQL, run by a model; no release has it). Outside UTC, "last month's
transfers" by `to_char(block_time::date, 'YYYY-MM')` got `past_watermark`. The check of limits counts a change of zone that only one side has as a
step forward, and the conversion is two such changes. Now a change that the next step takes back does not count. The test is
`the_text_of_a_date_meets_an_earlier_period_from_data_in_any_zone`.
