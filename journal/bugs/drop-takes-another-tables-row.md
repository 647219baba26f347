# The advice for one table's total dropped a row of another

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** A query brought two tables, and the refusal named the `Total` of the first. With `--total-row drop`, the second lost `Oak II`, which had the same figure as `Oak` above it. No release had this fault.

**Cause.** The option holds for all tables, but reading stopped at the first refusal. And any longer name over a repeated figure passed for the subtotal of a group of one row.

**Fix.** A refusal names every table that has a fault. A group of one row needs a word such as `Total` in what its label adds, since `USDC.e` below `USDC` is just as likely.

**Cost.** All tables are read before a query is refused. A group of one row is missed if its label has a word that we do not list. Someone who gives `drop` unasked still learns of a row that adds up by chance only from the answer's list of lines left out.

**Test.** `a_refusal_names_every_table_that_would_lose_a_row_by_its_advice` and `a_row_that_repeats_a_figure_under_a_longer_name_is_no_total`.
