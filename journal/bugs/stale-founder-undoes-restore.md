# A folder that was written for the earlier cluster undid a restore

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One machine of a restored cluster had its new configuration and keys, and the data folder that `init` had written for the
first cluster. If it led first, it founded the ledger from the old file: a removed admin was back, and later imports were gone.

**Cause.** A folder got its cluster's mark at its first start, so one that had never been started fitted any cluster.

**What I weighed.** `init` could write the mark, but the stale folders that exist today have none, and refusing every unmarked one would
refuse a sound folder that 0.3.0's `init` wrote.

**Fix.** The configuration names the checksum of its cluster's genesis, and a node refuses a folder that holds another, or a damaged one. A
restore always writes new configurations, so this covers the folders of every version.

**Test.** `a_restored_node_refuses_a_folder_that_was_written_to_found_another_cluster`, which fails on 0.3.0.
