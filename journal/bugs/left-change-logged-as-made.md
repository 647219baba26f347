# A change that was not made was logged like one that was

**Found by** an independent test of backups and the query log, run by a model. The case of a node that stops was found while fixing it.

**How it showed.** Clients asked to remove users who did not exist, and hung up within 30 ms. For 102 of 201, the log had one entry with
no error, as for a change that was made.

**Cause.** A change's note was written as finished before the change was tried, and only a reply could add the second entry. A request
that was dropped with its connection discarded that entry, and a node that stopped never wrote it.

**Fix.** The note is written as `unfinished`, and is finished only after the change was made or its second entry is written. If the
client leaves, the second entry says that the outcome is unknown.

**Cost.** Each change writes one more line to the spools, for which no reply waits. If a node stops just after a change, its note may stay
`unfinished` though the change was made.

**Tests.** `a_change_whose_client_leaves_is_not_logged_as_made` and `a_change_whose_node_stops_is_not_logged_as_made` fail without the fix.
