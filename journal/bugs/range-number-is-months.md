# A number in a RANGE over dates counted months

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** `sum(x) over (order by day range 7 preceding)` added up seven months. PostgreSQL refuses it.

**Cause.** The planner hands each offset on as text, and reads a bare number as an interval of months. We checked an offset's kind only for keys that are numbers.

**Fix.** It is refused, and the message asks for an interval.

**Test.** `a_frames_offset_may_be_a_fraction_only_over_floats`.
