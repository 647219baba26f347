# With one fund asked about, misspelt rows were dropped

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** `reconcile --fund "Oak Income"` exited 0 on books that had a break in a row spelt `Oak Incme`.

**Cause.** The books were narrowed to the fund before their funds were checked.

**What was weighed.** Letting the rows of a registered but hidden fund pass would keep that analyst's files accepted. But she
could then learn which funds exist by trying names. Refusing only names close to the fund's own would miss other
misspellings, and refuse `Oak II` beside `Oak I`.

**Fix.** Every fund in the file is checked first, and the refusal now has the line.

**Cost.** An analyst who is limited to some funds can no longer send books that also have other funds, even with `--fund`.

**Test.** `a_misspelt_fund_or_a_mistyped_address_is_refused_in_any_question` and
`only_certified_blocks_and_permitted_funds_are_signed_and_every_request_is_logged`. Both failed before the fix, the first at
an earlier check of addresses. The second used to expect that a hidden fund's rows pass.
