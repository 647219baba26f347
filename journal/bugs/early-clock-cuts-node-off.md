# A node whose clock said 1970 trusted no peer

**Found by** an independent test of single nodes under faults, run by a model.

**How it showed.** A node that started with its clock in 1970, as after a dead battery, never joined.

**Cause.** Certificates are valid from 1975, so it found every peer's not yet valid.

**Fix.** Between nodes, certificates are checked as of 1976 if the clock says less. Issuing earlier ones would not have helped the
clusters that exist.

**Cost.** None.

**Test.** `nodes_whose_clocks_say_1970_trust_each_other` sets back the clock of both ends of a real handshake. It replaces a test
that only read the certificates' dates.
