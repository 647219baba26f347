# Six reconciliations ended a node

**Found by** an independent stress test, run by a model.

**How it showed.** Six analysts each sent books of 1.9 million lines that all broke. One alone took 1.3 GiB and was charged 174 MiB, and together they
passed the node's 5 GiB. Certificates of those books took more.

**Cause.** Only the books' lines were charged until the reply existed. The limit of 2 million breaks was looked at only after each batch of funds.

**Fix.** Each break is charged, for itself and its JSON, before it is kept, and the limit is checked there. One that is refused gives its charge back
at once, so that the last of several is answered: one of the six is, and the peak is 1.9 GiB. A certificate is charged for its rows before its report is made.

**Cost.** A lock for each break. On a node of up to four cores, 2 million breaks only just fit a user's share, so with long names of funds the limit comes sooner.

**Test.** `breaks_are_charged_as_they_are_found`. The charge for a certificate's rows has no test of its own.
