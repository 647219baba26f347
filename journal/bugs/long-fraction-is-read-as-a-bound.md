# `17,2534` was read as 17 at block 2534

**Found by.** It was a known issue of 0.5.0. A review of those, run by a model, doubted that nothing could be done.

**How it showed.** In CSV books whose rows all lacked their `as_of`, the digits after a decimal comma became the bound.

**Cause.** [An earlier fix](fraction-is-read-as-a-bound.md) doubted only one or two digits, so as not to refuse ordinary books with a block after the amount.

**Fix.** Any unquoted whole amount before a block is in doubt. The doubt ends if `--at` gives that block, or if one row cannot have a fraction: it is stated to be in base units, or has ten digits and no stated unit.

**Cost.** Books of short whole amounts, with a block in the next column, need `--at` or quotation marks.

**Test.** `an_amount_with_a_bare_comma_passes_for_no_other_column`.

## Ten digits or more

`1700000000,2534` was still read as so many base units at block 2534. To doubt every length would refuse ordinary books in base units, which have just that form.
But the chain tells the two apart. Such books now pass only if one of their amounts is as long as the chain's at that block, give or take a digit. Otherwise the refusal names the comma.

**Cost.** Books of that form in which every amount is far off need `--at` or `--unit base` to get their breaks.

**What cannot be fixed.** If the fund held about that many base units at that block, the file has the same bytes as ordinary books.

**Test.** `the_fraction_of_a_long_amount_passes_for_no_block`.
