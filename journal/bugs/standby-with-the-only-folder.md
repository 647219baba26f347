# A standby with the only folder founded no cluster

**Found by** an independent test of the operator's tools, run by a model on 0.7.0.

**How it showed.** `init` gave six nodes the ledger role, and only one of them got its data folder, as the manual allows. If that was the standby, every member waited for the others for ever.

**Cause.** The first voters are five of the ledger nodes, by a hash of their names, and only a voter could found. The five had empty folders, which never found a cluster.

**Fix.** Any member with its folder from `init` may found the first generation, once a majority of those five is at hand. A voter still goes first. The members at hand then have the votes, until the leader has chosen five.

**Test.** `a_standby_founds_a_new_cluster_if_it_alone_has_its_folder`.
