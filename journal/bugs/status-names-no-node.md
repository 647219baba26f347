# `status` did not say whose problem it printed

**Found by** an independent test of the mirrors on narrow links, run by a model.

**How it showed.** `ledgerproof status` printed "its view of the ledger stays behind", with no name, though the alert sends people there for it. By reading, a node that was 4 to 10 s behind also refused every question and was not reported at all.

**Cause.** Nodes word their problems without their names, and the command printed the set of all texts. The limit for being behind was a figure of its own, and not the time that a question waits.

**Fix.** Each problem is printed after the nodes that have it. The JSON is unchanged. A view is reported once it is as far behind as a question waits.

**Cost.** A node whose snapshot takes over 4 s is reported while it starts, which costs two requests.

**Test.** `a_problem_is_printed_with_the_nodes_that_have_it` and `a_view_is_behind_only_while_it_lacks_old_revisions`.
