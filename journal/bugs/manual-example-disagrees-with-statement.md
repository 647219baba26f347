# The manual's first query disagreed with the statement

**Found by.** A trial audit of 0.4.0, run by a model.

**How it showed.** "What a fund received in March" differed from `statement` for 199 of 1,118 funds.

**Cause.** It joined `transfers` to `funds` by the wallet alone. So it counted wallets that the fund did not own at the time, and transfers between its
own wallets. It also took every token to have 18 decimals. No test ran the manual's queries.

**Fix.** The first example reads `statement` and the token list. A second recounts it from the transfers, with `EXISTS`, since a join counts a
transfer twice where two of a fund's rows overlap. The example of breaks now adds up a token's rows, and takes a booked 0 for no holding.

**Test.** `the_manuals_queries_agree_with_statements_and_holdings` runs each query from the manual's text, on a fund with overlapping rows, a wallet that
leaves, one that joins, and transfers in the very block where they do. An example with a title that the test does not know fails it.
