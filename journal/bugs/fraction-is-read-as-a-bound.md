# Books of half a token agreed with nothing

**Found by.** An independent test, run by a model.

**How it showed.** Under the header `fund,token,amount,as_of`, the row `client,0x...,0,5` was read as the amount 0 at block 5, and agreed with the chain.

**Cause.** Only three digits after an amount counted as its possible second half, if the next column was `as_of`.

**Fix.** One or two digits count too, and so does any number after a 0. Such books need `--at` or quotation marks, if every row is like that.
To refuse `17,2534` too would refuse all books that have a block after the amount. If that was meant as a fraction, it shows as a break at block 2534,
unless the fund held just 17 base units there.

**Test.** `an_amount_with_a_bare_comma_passes_for_no_other_column`.
