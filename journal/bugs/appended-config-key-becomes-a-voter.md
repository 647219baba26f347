# A key at the end of a configuration became a voter

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `zone = "east"` was appended to each file that `init` wrote. All nodes started, and three of them then could not spare one.

**Cause.** The file ends with the table `[ledger]`, whose every key is a founding voter, and whose values were not checked. `[chain]` ignored
unknown keys.

**Fix.** Each value under `[ledger]` must be a host and a port, and `[chain]` refuses other keys.

**Test.** `a_key_is_refused_in_a_table_where_it_means_nothing`, which fails on 0.3.0.
