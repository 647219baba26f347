# A verdict listed the log's size as proved

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** A certificate that was signed again with `log.size` 1281 for 1280, and the same root, was accepted, and
that size stood under what it proves.

**Cause.** A proof of inclusion or consistency leads to the same root for several sizes. Only the cluster's signature binds
the size.

**Fix.** The proved sentences name roots. Both verifiers list the sizes as attested.

**Cost.** The verdict's wording changed.

**Test.** `the_size_of_a_log_is_only_attested`, seen to fail.
