# Three files of prices ended a node

**Found by.** An independent stress test, run by a model.

**How it showed.** One analyst sent three reconciliations of one row, each with 7.5 million prices in 113 MiB. One alone took 4.26 GiB, for a user who may hold 1.

**Cause.** Only the file's bytes were charged, and not the map that was made of them.

**Options.** A limit on the number of prices would have left the list of excluded tokens, and the next such file.

**Fix.** Each file of a form is [read under a meter](own-tables-end-a-node.md). Its charge lasts until the reply is made, since a reconciliation of transactions lets the files go and keeps the prices.

**Cost.** The smallest node takes about five million prices.

**Test.** `no_route_makes_more_of_a_body_than_its_sender_may_hold`.
