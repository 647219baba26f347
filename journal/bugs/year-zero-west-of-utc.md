# The first hours of year 1 were in year 0, west of UTC

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** In New York, `extract(year from timestamptz '0001-01-01 02:00Z')` gave 0, where PostgreSQL gives -1. A comparison
with PostgreSQL 15 showed the same for `isoyear`, `to_char` and the cast to text. East of UTC, `to_char` wrote the last hours of 9999 as `+10000`.

**Cause.** Years outside 1 to 9999 are refused, but the check looked at the year in UTC, before the zone moved it.

**Fix.** It looks at the zone's own clock. `century` and `decade` are not supported fields, and so had no such fault.

**Cost.** A cast of an instant to text outside UTC looks its offset up twice. `extract` of a year 10000 that only the zone had reached was right, and is
now refused like any other.

**Test.** `the_years_1_to_9999_are_those_of_the_zone`.
