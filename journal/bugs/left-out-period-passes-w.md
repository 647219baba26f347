# `block >> 8 <> 8` was answered before block 2047

**Found by.** An independent test of SQL clients, run by a model, which tried [an earlier fix](period-ends-where-a-later-one-is-left-out.md) in other spellings.

**How it showed.** A filter that left out a later period was certified if the period was a shift, or the floor of a float.

**Cause.** Those were classed as labels, which have no order, though they keep it. A third spelling had another cause. A form is evaluated at W and two years
later, and one that does not change meanwhile, such as a decade, was taken to set no end.

**Options.** A farther probe would overflow casts to 32 bits, and a longer period would pass it again.

**Fix.** A shift, and a float's rounding and negation, count as ordered. A period that is left out of a form which cannot be probed needs a closed table.

**Cost.** Leaving out a past decade now needs a limit on the block too, which the refusal names. A limit past W on such a form is refused as one on `block / 256` is.

**Test.** The last six queries of `past.sql`, in `no_spelling_of_a_limit_past_the_watermark_is_answered`.
