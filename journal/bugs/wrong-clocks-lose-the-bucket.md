# Wrong clocks stopped a cluster that has a bucket

Found in 0.5.0 by an independent test of the record, run by a model.

**How it showed.** With clocks 20 minutes behind, MinIO replied `RequestTimeTooSkewed`. W stood, imports got 503, and the cluster could not start.

**Cause.** A request's signature has the time, and the library takes that from the node's clock.

**Options.** The library's signer has a field for the time, but it is private. Narrowing the promise about clocks would have been no fix.

**Fix.** If a refusal's `Date` is over a minute from the time that was signed, the request is signed again by that and repeated. Later ones keep the correction until a refusal shows it to be wrong.
A node whose clock is right never runs our signer.

**Cost.** Thirty lines repeat part of Signature Version 4. A test compares them with the library's.

**What stays.** A TLS certificate's dates, and the expiry of temporary credentials, still go by the node's clock. Taking the time from a peer in order to judge that peer's certificate would defeat the check.
By reading, a node that is behind renews temporary credentials late, and the bucket refuses it meanwhile. That was not tried.

**Tests.** `a_request_that_is_refused_for_its_time_is_signed_again_by_the_buckets_clock` and `a_request_that_is_signed_again_at_its_own_time_has_the_librarys_signature`.
