# Keeping a ledger from before an earlier choice left the cluster stopped

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** After one `resolve-conflict --keep`, the same old copies were restored again. The same steps then ended in another conflict.

**Cause.** `--keep` began the era after that of the kept log. The witnesses were in that era already, so it did not overrule them.

**Fix.** A conflict records the highest term that its finder knew on either side, and `--keep` begins the era after that. A conflict that
0.3.0 noted has no term, and is still read.

**Cost.** None. A witness of a still later era that was down at the time raises a conflict of its own when it comes.

**Test.** `a_ledger_from_before_an_earlier_choice_can_be_kept_too`.
