# Certificates outlive a dispute: no fix is possible

*Partly reversed: `verify` now [rejects files that conflict, and takes an exported dispute](../conflicting-histories.md). A certificate by itself still verifies.*

**Found by.** A model's reading of the code and the manual, for the list of known bugs. It had not been run.

**How it showed.** If the chain's key later signs a second history, the cluster stops certifying the disputed blocks, but
certificates that it had issued for them still verify.

**Cause.** `verify` reads only a file and two public keys, by promise. Those are the same bytes before and after the second
signature, so its result is the same. An expiry or a list of revocations would need a clock or a network, and would end the
promise that a certificate verifies with no cluster. Nor is the file false: that block was signed, and the rows are its rows.

**Fix.** None is possible offline. Every verdict and page now says that the absence of a second history is only attested. A
reader who has files of both histories catches it with `--one-log`, and the cluster refuses to issue the certificate again.

**Cost.** None.

**Test.** `known_issue_a_certificate_of_a_block_that_is_disputed_later_still_verifies` shows it.
`a_field_that_nothing_proves_is_shown_as_attested` checks the line.
