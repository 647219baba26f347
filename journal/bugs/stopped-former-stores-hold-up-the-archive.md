# Two former stores that were off kept a new archive from counting as whole

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** Two nodes had given up the store role, handed on their copies, and been switched off. A lost archive was filled again with every entry, but `status`, `check` and `backup` failed for as long as they stayed off.

**Cause.** The log's repair does not end while two nodes that may have copies are silent. [An earlier fix](former-stores-keep-the-log.md) had made former stores count among those for good.

**Fix.** Former stores are waited for only if a reading of the whole log finds something missing.

We decided against having the ledger forget a store once it has handed on. It may still have the only copy on a disk of what is past the others' shares.

**Cost.** If part of the log is lost for good, two former stores must be started or removed before a new archive counts as whole.

**Test.** `former_stores_that_are_off_are_waited_for_only_while_the_log_lacks_something`.
