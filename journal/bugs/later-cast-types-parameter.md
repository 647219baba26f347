# A cast on a later use decided a parameter's type

**Found by.** An independent test of the clients, run by a model.

**How it showed.** In `block_time <= $1 and block_time >= $1::date`, `$1` was described as a date. asyncpg sent midnight, and the
certified count was 0.

**Cause.** Any cast of a parameter gave it its type, wherever the cast stood.

**Fix.** A cast is one use among the others, and decides only if it is the first. See
[reused-parameter-typed-twice](reused-parameter-typed-twice.md).

**Test.** `a_parameter_has_the_type_of_its_first_use`.
