# A late request listed a copy that had been deleted

**Found by** reasoning, in [the journal of storage](../storage.md). It was never seen on a running cluster.

**How it showed.** In a test, a store asked for a spare copy to be listed again, and the request timed out. The file was repaired
elsewhere and the spare deleted. The request was then applied, and the ledger counted a copy that did not exist.

**Cause.** The store took a request with no answer for one that had failed.

**Fix.** It keeps such a spare for as long as the request can be applied: until the file goes or the process is succeeded.

**Cost.** If the request never arrives, the spare takes room until the node restarts.

**Test.** `a_spare_stays_while_a_late_request_may_list_it`.
