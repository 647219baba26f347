# A query node whose host ended in a dot did not start

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** The node asked for `reissue`, which did not help. 0.3.0 started, since it did not check its certificate's host.

**Cause.** The dot went into the certificate, where rustls takes it for a malformed name that matches no host.

**Fix.** A certificate is issued for the name without the dot, which matches the host in both spellings.

**Cost.** Such a node needs one `reissue` at the upgrade from 0.3.0.

**Test.** `a_certificate_is_for_its_host_with_or_without_a_final_dot`.
