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

**A second fix.** A spool that a committed round had found silent could still take an entry before it was next collected. If it then lost its disk
while the entry's other node returned to a recent image, no loss was named. Such a spool is now given no entry until it is collected, and its node is
not ready until then. That needed [rounds that work beside full stores](full-stores-name-a-false-loss.md).

That left the entries written while such a round is under way: see [missed-spool-hides-a-loss.md](missed-spool-hides-a-loss.md).

**Cost.** One commit when a node goes down, and one when it answers again. A node that returns is no second copy until it is collected, which starts
within 0.2 s, and takes 3 s if another node hangs. If only one other spool is up, questions wait or get 503 meanwhile.

**Tests.** `a_restart_after_a_node_went_down_is_no_loss_though_nothing_was_asked_in_between`, `a_loss_is_named_after_a_node_was_out_of_reach_for_a_while`
and `a_node_that_returns_is_given_no_entry_until_its_loss_would_be_named` fail without the fixes.
