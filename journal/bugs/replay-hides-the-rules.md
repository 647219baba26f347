# A replay did not say that the rules were only attested

**Found by.** An independent test that followed up other tests' leads, run by a model.

**How it showed.** A certificate called a plain token non-fungible and left out `tokens_version`. The replay proved a balance
of 1 where the wallet held 100, and no line called a rule attested.

**Cause.** The verdict printed that line only if the version was there. Leaving out a rule misleads as much as inventing one,
so no absent member may silence it.

**What was weighed.** Rejecting rules without a version would have closed the one case, and left a file that omits both, as
those of 0.2.0 do.

**Fix.** Every signed member was gone through. The line on rules is always there, and spells out the first 20. The fund
list's version for a lone wallet, a digest without its version, rows' marks, and a link's chain were shown nowhere, and are
now called attested. The proved sentence is limited to tokens and amounts, under the listed wallets and rules. `verify.py`
printed only `ACCEPTED`, and now also says what is proved and what is attested.

**Cost.** The wording of both verifiers' output changed. The format did not.

**Test.** `the_rules_are_called_attested_whatever_the_file_leaves_out` and
`a_field_that_nothing_proves_is_shown_as_attested`, both seen to fail.
