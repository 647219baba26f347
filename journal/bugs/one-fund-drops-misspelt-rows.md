# With one fund asked about, misspelt rows were dropped

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** `reconcile --fund "Oak Income"` exited 0 on books that had a break in a row spelt `Oak Incme`.

**Cause.** The books were narrowed to the fund before their funds were checked.

**What was weighed.** Letting only the rows of registered funds pass would tell an analyst who is limited to some funds which
others exist. The first fix therefore refused all her books that had other funds, which 0.3.0 had read rightly. That was wrong too.

**Fix.** Every fund in the file is checked first, and the refusal has the line. For a limited analyst the check goes by the names
alone, in `import/src/books/others.rs`: one within two slips of the fund's is refused, unless it is another of a series, as `Oak II`
is. The others are counted in the reply, which names the five most alike.

**Cost.** For such an analyst, a true fund with a very similar name is refused, and a name that is mistyped beyond recognition is
only reported.

**Test.** `a_misspelt_fund_or_a_mistyped_address_is_refused_in_any_question`, which failed before the fix at an earlier check of
addresses. For the analyst: `only_certified_blocks_and_permitted_funds_are_signed_and_every_request_is_logged`,
`an_unlisted_fund_is_skipped_unless_it_may_be_the_one_that_is_asked_about`, and the browser test "a limited analyst's books may have
other funds", which was seen to fail with the first fix.
