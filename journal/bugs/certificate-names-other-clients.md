# A certificate named the firm's other clients

**Found by** a trial audit, run by a model.

**How it showed.** A certificate of two funds' books listed every other fund that its maker could see. Its page did not.

**Cause.** The reconciliation's list of omitted funds was copied into the signed file. It had been filtered for the user who asks, and not for the
regulator who reads.

**Fix.** Other funds are [only counted, and the page shows the whole file](../what-a-certificate-discloses.md).

**Tests.** `no_certificate_names_another_fund_a_user_or_a_file`, `no_file_is_issued_that_names_a_fund_which_it_does_not_certify`,
`the_page_has_every_value_of_the_file_however_long_its_lists`.
