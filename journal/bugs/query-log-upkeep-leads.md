# Three gaps in the query log's upkeep

**Found by** an independent test of the core, run by a model, as leads, and by a model's reading of the fixes. None was seen on a running cluster.

| Fault | Fix | Test |
|---|---|---|
| A collector that could not read a spool still told its node that it was collected. That node then never stepped in | The collector says whether it read the spool | `a_node_that_collectors_cannot_read_makes_its_own_round` |
| `nodes remove` took a store away while the archive was still owed the log, of which that store might have the last copies | It puts the log back first, and refuses if that fails | `a_mended_archive_is_owed_the_log_until_enough_stores_have_put_it_back` |
| While the log was owed and two stores were down, the first node read the whole log again and again | It reads once, and again when a store is back | The same test shows that it goes on. None counts the reads |

Two more leads are the known case of a damaged object, which one that fails for 5 s while others are read cannot be told from: the record's last entry is then replaced, and a batch of refresh tokens counts as lost.
A restore from a backup with an earlier `wrapping.key` loses nothing. It says that it rotates the signing key, and that key is only ever replaced after its loss.
