# A fund that took a busy wallet hundreds of times got no answer

**Found by** a test of the fix for [shared wallets](shared-wallet-exhausts-ingest.md), run by a model.

**How it showed.** A fund had 500 rows for a wallet of 400,000 transfers. Every question about it got `limit`.

**Cause.** A scan made two postings for each transfer and each later row: one for when the wallet joins, and one for when it leaves. That lets one sum serve every later block, and takes 400 million postings here.

| Option | Why or why not |
|---|---|
| Sum a wallet's transfers first, and post each sum for each row | The postings are then assets times rows. That mends a wallet with four tokens, and not one with thousands of items |
| Add up statements of short periods | Each reads the whole history, so the time grows with rows times transfers |
| Always narrow a fund with many rows for one wallet | A large fund with five rows for a quiet wallet would lose its index |
| Narrow it to the question's period once a scan has proved too large | Chosen. No question that was answered before takes the new path |

**Fix.** A narrowed definition has only the rows that the period needs, and a key of its own, so no cache can take it for the whole fund. Rows that begin and end within
the period share one posting, multiplied by their number. So balances, a statement or a reconciliation take one scan, with at most eight postings for a leg.
A page of movements ends before it would need such a shared posting. The check of whether a marked token had an earlier row assumed that one outline reaches the page, and now goes on through short ones.

**Cost.** A node's first question about such a fund pays for the scan that fails. Each page of its movements covers about three of a wallet's rows, and reads that wallet's history again.

**Tests.** `a_fund_that_takes_a_busy_wallet_hundreds_of_times_is_answered`, and `every_answer_about_a_fund_that_takes_wallets_often_agrees_with_the_model`, in which two such wallets also pay each other.
