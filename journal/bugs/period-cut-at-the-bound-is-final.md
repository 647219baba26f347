# A period that was cut at `at` was called final

**Found by.** An independent test of the clients and connectors, run by a model. Another model met it in the console, which carries a date into the SQL page by itself.

**How it showed.** With `at` in the middle of March, a query for March gave half its total, and one for April gave 0. Both were `final`. Under a closed period, a later month was a final 0 too.

**Cause.** A limit closed its table if it was within W, while the scan ended at the bound. The rules were written for an answer at W, and nobody asked what they meant at an earlier block.

**Fix.** [An earlier bound takes the place of W](../limits-against-the-bound.md) in all five rules. With `so_far`, a limit between the two is answered and is not final.

**Cost.** Such queries are refused. A query with an earlier bound reads one more block's time.

**Test.** `a_limit_past_the_bound_is_refused_unless_the_figures_so_far_are_asked_for`, and on generated queries `a_final_answer_has_the_same_rows_and_warnings_at_every_later_bound_on_every_node`. The checker now asks for such a limit, and compares final answers across bounds.
