# `range (interval '1 day') preceding` was refused

**Found by** an independent test, run by a model. 0.5.0 answered it.

**How it showed.** The query was told that its offset must be a literal. `range '1 day'::interval preceding` got a syntax error, and `range ('1 day') preceding` the same refusal.

**Cause.** The new check of offsets looked through brackets for a number, and not for an interval. The parser ends an offset at its quoted text, and so met `::` where it
wanted `PRECEDING`. Quoted text that did pass the check was left as text, which DataFusion does not take.

**Fix.** An offset loses its brackets first, and quoted text becomes an interval. Quoted text with a cast is put in brackets before it is parsed.

**Cost.** None.

**What is left.** A negative interval is not refused, as it is in PostgreSQL.

**Test.** Seven more cases in `a_frames_offset_may_be_a_fraction_only_over_floats`.
