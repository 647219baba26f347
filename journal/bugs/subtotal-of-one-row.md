# The subtotal of a group of one row was summed with it

**Found by.** An independent test of the fixes to own tables, run by a model.

**How it showed.** A table had groups of two rows and of one. The refusal named only the first group's subtotal, and with `--total-row drop` the second was counted twice, with no warning.

**Cause.** A row that repeats the figure above it is common, so one term counted only under a label that extends that row's. An earlier fix had narrowed even that to listed words, so that `Oak II` would stay below `Oak`.

**Fix.** The table's shape decides, in any language. Once a table has one subtotal, it is scanned again, and a row that repeats the only row of its section counts too, unless it is a term of another subtotal. A label that ends in a word for a total counts in any table.
We first took such a word anywhere in the label. An existing test showed that this takes a fund called `Total Return` for one.

**Cost.** A table with subtotals is scanned twice. If every group has one row and the labels have no listed word, the subtotals are still summed.

**Test.** `the_subtotal_of_a_group_of_one_row_is_found`

## A second find

A later independent test, run by a model, had such a row summed under `Asia Subtotals`, and under `Total Asia` in a table whose other subtotals had exact labels. The second scan ran only after an unlabelled subtotal had been found.

Any word that contains `total` now speaks of one. In a table that has a labelled total, such a word counts anywhere in the label. A fund called `Total Return` with the figure of the row above is then refused, unless the labelled total shows that it is a term.
