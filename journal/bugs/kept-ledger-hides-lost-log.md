# A kept ledger called its query log whole

**Found by** an independent check of a record under faults, run by a model.

**How it showed.** Three members were restored from copies, a worker raised the conflict, and one ledger was kept. None of 60 entries that `log`
had shown was left, `losses` was empty, and `backup` exited 0.

**Cause.** `--keep` and `trust-disk --accept-loss` told the query log nothing. The restored spools matched the kept ledger's positions, so they
looked like plain restarts.

**Fix.** The command that the ledger commits after such a choice, now `AcceptLoss`, names the time since its last collection as a loss.

That alone is too little. A ledger on restored disks may collect again before it meets its rival, and the lost period is then an earlier one. Nobody
knows which, but both spools of a lost entry must have restarted or been missing. So the ledger keeps the periods in which that happened, and names those
too (`ledger/src/accepted_loss.rs`).

**Cost.** Earlier stops of the whole cluster are named though nothing was asked in them, and beyond 16 the oldest are joined into one period. The loss
stays even if [the stores give everything back](kept-ledger-loses-merged-log.md), and `backup` needs `--known-losses-until`.

**What it leaves.** Outages under 0.3.0 are not on record. The period ends by the clock of the member that was marked.

**Tests.** `it_names_the_time_since_its_last_collection_and_each_outage_before` and `one_restart_is_no_outage`.
