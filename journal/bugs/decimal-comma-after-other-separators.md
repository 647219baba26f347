# A bare decimal comma was dropped after an apostrophe or a no-break space

**Found by** [an independent test](../check-of-the-rules.md), run by a model.

**How it showed.** Under `fund,token,amount,note`, the row `Oak,GOLD,1'699,40` was read as 1699, and agreed with the chain. `1 699,40` with a plain space was refused.

**Cause.** The check for split numbers had its own idea of a number, which knew only the point and the space as separators. The reader of numbers knows more.

**Fix.** The check joins the two cells, and asks the reader whether the comma is then a decimal mark. That also found `17,25-`, `1,25E-05` and `1,23457E+18`, which lost their ends in the same way.
`1,699-` is now seen as thousands too. `0.125,40` and `1.5,400` are no longer refused, since neither can be one number.

**Test.** `every_spelling_of_a_number_is_refused_if_its_comma_is_bare`.
