# `17,2534` was read as 17 at block 2534

**Found by.** It was a known issue of 0.5.0. A review of those, run by a model, doubted that nothing could be done.

**How it showed.** In CSV books whose rows all lacked their `as_of`, the digits after a decimal comma became the bound.

**Cause.** [An earlier fix](fraction-is-read-as-a-bound.md) doubted only one or two digits, so as not to refuse ordinary books with a block after the amount.

**Fix.** Any unquoted whole amount before a block is in doubt. The doubt ends if `--at` gives that block, or if one row cannot have a fraction: it is stated to be in base units, or has ten digits and no stated unit.

**Cost.** Books of short whole amounts, with a block in the next column, need `--at` or quotation marks.

**Test.** `an_amount_with_a_bare_comma_passes_for_no_other_column`.

## Ten digits or more

`1700000000,2534` was still read as so many base units at block 2534. To doubt every length would refuse ordinary books in base units, which have just that form.
0.6.0 let the chain decide: such books passed if one of their amounts was as long as the chain's at that block, give or take a digit.
We wrote that the rest could not be fixed, since a fund that held about so many base units gives the same bytes. That was wrong, as a review run by a model showed. The file cannot tell, but its user can.

**Fix.** Length and the chain no longer count. If every row could be one number, the books need `--unit base`, `--at` or quotation marks. `--unit base` now also settles short amounts such as `17,25`, since a base unit has no fraction. It does not settle `17,253`.

| Option | Why not |
|---|---|
| Always require `--unit` | Every script that omits it would break, although only this one layout is in doubt |
| Also ask where a fraction would land under `credit` or `token_id` | Each half would then have to match a movement or an item of its own, so the misreading shows as breaks. Only `as_of` moves the question to a block where the wrong amount can agree |

**Cost.** CSV books in base units, with an unquoted block right after the amount, need one of those three.

**Tests.** `the_unit_is_asked_for_only_where_it_tells_a_decimal_comma_from_two_cells`, `the_fraction_of_a_long_amount_passes_for_no_block`.
