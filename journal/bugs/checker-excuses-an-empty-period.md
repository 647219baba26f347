# The checker excused any 400 for two dates with no block between them

**Found by** a model's reading of the project's record (K74), which lists four excuses that were each added after a failing run.

**How it showed.** A run asked for the certificate of a statement between two times in one block, and got 400. The judge was changed to pass over such a reply unread.

**Cause.** The first judge was wrong: the evidence format has no statement that starts after its bound, the verifier refuses one, and the
refusal says why. But the manual did not name the refusal, and the new judge demanded nothing.

**Fix.** The manual names it. The checker asks for such a certificate in every run, demands 400 with the code `invalid`, and accepts that for no other period
and no other kind of question. A refused provisional cursor must have that code too.

**The other three.** [Losses in the query log](query-log-answers-before-its-sync.md) and [revoked tokens](cut-off-node-trusts-its-old-view.md) were fixed in
the system. The replies of 0.2.0 were excused in one run across an upgrade, and neither judge has any such rule.

**Test.** `test_a_period_with_no_block`. It was seen to fail if the 400 is not demanded, and if such a reply is passed over unread.
