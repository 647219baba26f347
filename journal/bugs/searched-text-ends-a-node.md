# One `strpos` ended a node

**Found by.** An independent test of crashes and hangs, run by a model.

**How it showed.** Four branches with `strpos((select note from notes), x::text)`, on a note of 240 KB, took a node past 5 GiB. With 30 MB the query panicked.

**Cause.** DataFusion's function copies a constant into each of a batch's 8,192 rows. Memory is reserved for that where a subquery runs, but a wide query puts
the value into its filter as a literal, of any length. The limits on built text were checked only after a call, so `concat(t, t, ...)` could also build gigabytes first.

**Options.** Refusing every long constant would refuse a search in a list of wallets, which is a fair question. A guard for each function is what had just been forgotten.

**Fix.** `exact/slices.rs` halves a call's rows until its arguments have 2 MiB, with constants counted in every row. Between the slices it adds up the results and looks for a stop.
Our own functions all pass through it, and so does any of DataFusion's whose arguments can be long. A function is assumed to cost the product of two arguments' lengths unless it is listed as linear.
Everywhere else, as in `||`, `CASE`, a key or a result, a long constant may fill one column's 64 MiB. Only comparisons, which copy nothing, are exempt. No value over 64 KiB becomes a literal.

**Cost.** Each call measures its arguments once a batch. A filter on a subquery's value of over 64 KiB runs on the node that was asked. A single call whose two texts multiply to over 268 million gets `limit`.

**Test.** `nothing_that_is_listed_copies_a_long_value_without_limit_or_works_on_after_its_time` goes through the table of supported SQL, and measures its process.
Also `a_long_text_is_searched_for_each_row` and `what_one_call_would_take_too_much_for_is_refused`.
