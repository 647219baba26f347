# Nested `nullif` doubles the plan at each level

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** Ten levels of `nullif` on an address and an upper-case literal took over 10 s, where they had taken 0.03.

**Cause.** [The fix for such literals](cast-literal-misses-hex.md) wrote the call as a `CASE`, which has its first argument twice.

**Fix.** That form is kept only where the first argument is the literal.

**Test.** `nested_nullif_of_hex_does_not_double_the_plan`. Without the fix it had not ended after 200 s.
