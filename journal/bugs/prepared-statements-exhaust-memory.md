# One user's prepared statements ended a node

**Found by** an independent stress test, run by a model.

**How it showed.** 40 connections each prepared 350 statements that list 1,000 addresses, within both limits of a connection. They took 160 MiB a
connection, and the node passed its 5 GiB. Sixteen statements with lists of 690,000 numbers took as much while they were parsed.

**Cause.** Each statement was kept as a tree, many times its text, and charged to nobody. A plan was charged only once it was made.

**Fix.** A prepared statement keeps only its text, which is charged, and is parsed again at each use. A portal is charged for its tree and its values,
and long SQL for its tree before it is parsed, over HTTP too. The tree's size is estimated from the words of the text. Small unnamed statements
stay free, so that a user with no memory left can still send `DEALLOCATE` or `ROLLBACK`, which [was not enough](rollback-refused-for-memory.md). All 14,000 statements are now prepared, at a peak of 0.8 GiB.

**Options.** Charging for the trees would have refused that pool at about its fifth connection.

**Cost.** One more parse at each `Bind` and `Describe`, in place of a copy of the tree. It was not measured.

**Tests.** `prepared_statements_are_charged_to_their_user`, `a_statement_costs_its_text_and_a_portal_its_tree_and_both_can_be_closed` and
`a_long_list_is_charged_before_it_is_parsed`.
