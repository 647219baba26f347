# A total was counted twice if its terms were 10^12 apart

**Found by** [an independent test](../check-of-the-rules.md), run by a model.

**How it showed.** Beside a column of years, a last row with the sum of 10^24 and 5 passed for an ordinary one.

**Cause.** A term that was lost in the tolerance for floating point was not counted. The total then seemed only to repeat one figure, and such a row must add up in every column.

**Fix.** Every term counts unless it is zero. The large term is then within the tolerance of being the total itself, so an end that is the sum to the last digit rules out one that is only near it.
Without that, `drop` took the 1000 below a total of 1000.000005.

**Test.** `a_total_is_found_however_far_apart_its_terms_are`.
