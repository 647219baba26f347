# `--every` dropped a token's later warning

**Found by.** An independent test of holdings and the index by account, run by a model.

**How it showed.** A token was only undecoded in one quarter, and unexplained in a later one. Its rows were marked, but the answer counted no unexplained token.

**Cause.** A token was counted once, with the marks that it had when it first had any.

**Fix.** Each mark is counted once for each token.

**Cost.** None.

**Test.** `intervals_and_pages_lose_no_warning`.
