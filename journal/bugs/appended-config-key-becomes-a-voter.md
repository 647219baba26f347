# A key at the end of a configuration became a voter

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `zone = "east"` was appended to each file that `init` wrote. All nodes started, and three of them then could not spare one.

**Cause.** The file ends with the table `[ledger]`, whose every key is a founding voter, and whose values were not checked. `[chain]` ignored
unknown keys.

**Fix.** Each value under `[ledger]` must be a host and a port, and `[chain]` refuses other keys.

**Test.** `a_key_is_refused_in_a_table_where_it_means_nothing`, which fails on 0.3.0.

**What I first got wrong.** I demanded brackets around a host with a colon, though 0.3.0's `init` takes a bare IPv6 address and writes it so. An independent
test of the fix found that such a cluster no longer started. The test is `a_host_may_be_an_ipv6_address_with_or_without_brackets`.
