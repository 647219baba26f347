# A date was written with a midnight that its zone skips

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** On the day that summer time starts in Santiago, `to_char(date, 'HH12')` gave 12, where PostgreSQL gives 01.

**Cause.** PostgreSQL first turns the date into a time in the session's zone. Here it was written as it stood.

**Fix.** It is turned into such a time if the format has hours or minutes.

**Cost.** Those formats of a date take one more conversion.

**Test.** `a_date_is_written_with_the_hour_at_which_its_day_starts`.
