# `array_length` and `nullif` were taken for `bigint`

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** A quotient of the sum of `array_length(...)`, or of `nullif(2, block)`, kept a fraction that PostgreSQL drops. A recursive step that added an
`array_length`, which 0.3.0 answers, was refused for widening its type.

**Cause.** `array_length` was in the list of functions that give an `integer`, but it is rewritten with a cast to 64 bits before that list is read. `nullif` was
treated as `coalesce` is, though PostgreSQL gives it the width of its first argument.

**Fix.** The rewritten `array_length` is marked as 32 bits, and `nullif` has its first argument's width.

**Cost.** A quoted number as that first argument, as in `nullif('2', block)`, is by then the same as `2`. It counts as an `integer`, where PostgreSQL takes the second's width.

**Test.** `array_length_is_an_integer_and_nullif_as_wide_as_its_first_argument`.
