# A cast of an array to a size changed no item

**Found by.** An independent test of 0.3.0, run by a model. Only its description was kept, so the case was made again from that.

**How it showed.** `array[1.25, 2.35]::numeric(3, 1)[]` kept both places, and `varchar(2)[]` cut nothing. Lists of quoted items
and parameters were right.

**Cause.** A size is applied by calls that are put round the cast of one value. Only some lists had their casts moved to their
items.

**Fix.** Every `ARRAY[...]` that is cast to a size has the cast on each item. Any other array, such as the result of `array_agg`,
is refused, as it already was for a cast to another kind.

**Cost.** `array_agg(x ...)::numeric(p, s)[]` has to be written with the cast on `x`.

**Test.** `a_cast_of_an_array_to_a_size_fits_each_item`.
