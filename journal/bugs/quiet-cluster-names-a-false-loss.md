# In a quiet cluster the query log named a false loss, and could miss a real one

**Found by** an independent test of backups and the query log, run by a model. The missed loss was found while fixing that, by reading,
and then shown in a test.

**How it showed.** Nobody asked anything. One node lost its disk, another was restarted 25 s later, and the first came back empty. No entry
was missing, but `losses` named the first for good, and `backup` exited 2.

**Cause.** A restart counts against a spool whose lapse begins in the same round. A round that moved no entries was not committed, even if
a spool had fallen silent, so the lapse seemed to begin with the next restart, however late. Nor was a round committed in which a silent
spool only answered again. Its old lapse then seemed to go on. If it next lost its disk while another node returned to a recent image, the
two were not paired, and an entry that only they had was lost unnamed.

**Fix.** A round is committed if a spool answers again, or if one falls silent and the ledger has its node as down. Committing for any
silence would have been wrong: a node that only the collector cannot reach still takes entries.

**Still open.** A spool that a committed round found silent may take an entry before it is next collected. If it then loses its disk, the
only other node with that entry returns to a recent image, and no collection comes in between, no loss is named. That was so in a busy
cluster, and is now so in a quiet one too, once the node has been down. The ledger does not record whether a node took entries between two
rounds. Counting every later restart would bring the false loss back, and refusing entries until a collection would stop answers while
the stores are full.

**Cost.** One commit when a node goes down, and one when it answers again.

**Tests.** `a_restart_after_a_node_went_down_is_no_loss_though_nothing_was_asked_in_between` and
`a_loss_is_named_after_a_node_was_out_of_reach_for_a_while` fail without the fix. The rest is shown by
`known_issue_a_node_that_returns_and_loses_its_disk_before_a_collection_hides_a_recent_image`.
