# A number in an aggregate's order sorted by a column

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** `string_agg(amount::text, ',' order by 1, amount)` came in the order of the table's first column, and was certified. An integer parameter did the same.

**Cause.** In PostgreSQL only a query's own `ORDER BY` counts columns. DataFusion also does that inside an aggregate, by the columns of its input. We had mended the keys of queries and of groups, and its windows and `WITHIN GROUP` are right.

**Fix.** Such a literal is put in brackets once parameters are filled in, and DataFusion then takes it for a constant. Our first try did that too early, and a later rewrite took the brackets away.

**Cost.** None.

**Test.** `a_number_in_an_aggregates_order_is_a_constant`.
