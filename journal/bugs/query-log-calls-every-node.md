# Each node called every other for the query log

**Found by** an independent test of the ledger at its limits, run by a model, and by a model's reading of `status`.

**How it showed.** By reading, in two places. Once a mark took the archive over 0.25 s, its writer told every node. And each `status` or scrape of the metrics asked every node for overdue entries, and waited 2 s for a paused one.
Both grow with the square of the nodes, and the first comes just when the cluster is in trouble.

**Cause.** Neither had a bound.

**Fix.** While the archive is late, the voters and three further nodes witness a stream. The voters suffice, since the log names a loss anyway if most of them are lost or go back.
A node now says when its oldest waiting stream was opened, and the same process is asked again only once that time is due.

**Cost.** A loss that takes the holders, most voters and those three nodes is named as a period, where another witness might have named the stream. A node that is asked for its status still calls each other node once or twice a minute.

**Tests.** `a_late_archive_does_not_make_a_writer_call_every_node` and `looks_for_overdue_entries_ask_a_node_once_while_its_answer_holds`.
