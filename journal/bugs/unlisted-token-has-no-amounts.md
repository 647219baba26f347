# A break of an unlisted token was printed with no amounts

**Found by.** An independent test, run by a model.

**How it showed.** `reconcile --transactions` listed an unrecorded receipt of a token as `(base units)`, and left its amounts and its whole bridge empty. JSON and CSV had them.

**Cause.** The table picks amounts in whole tokens, which are empty if the decimals are unknown.

**Fix.** It shows such a token's amounts in base units, as its mark says.

**Test.** `a_table_has_the_amounts_of_a_token_that_is_not_listed`.
