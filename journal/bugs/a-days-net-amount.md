# Right books of net rows had breaks, and wrong books passed for netted

**Found by.** An independent test of an auditor's year-end, run by a model. The second half was a known issue.

**How it showed.** A million came in and went out on one day. A row of 0 for that day left both `unrecorded`, and so did a row of 250 if 250 also came in. Meanwhile a receipt of 1,000 that was booked
as 950 passed, if 50 left on that day with no row.

**Cause.** Rows of zero were set aside before matching. Days were tried first only if a row was left over, and never for a movement. And any row could take a day's net amount, however the books were kept.

**The difficulty.** The two faults pull opposite ways. A row of 250 for a day with a round trip is right in netted books, and hides two omissions in any others. The obvious fix of the first fault would have passed those.

**Fix.** A row of zero may take a day that adds up to nothing, and books with one row a day are also tried with days first. Each match in which transactions offset one another is counted. Such matches stand
if the user gives `--netting day`, or if the file shows the habit: their funds have one row a day, and there is a row of zero or two amounts that no transaction has. Otherwise the file is refused, with the line.
`--netting transaction` makes them breaks.

| Rejected | Why |
|---|---|
| Netting only with an option | Right books of a documented style would have thousands of breaks by default |
| Taking one row a day for proof | The books of a quiet fund have that, however they are kept |
| Counting the row of 250 as evidence | Two omitted round trips would prove each other |

Random right books then showed the same fault in rows for a transaction's net amount, and for a day's receipts. So every order of matching is now also judged by the movements that it leaves.
They also showed that it was wrong to demand that netted books have no hash, since a day with one transaction often has it.

**Cost.** Books with a break are matched up to five times. A file with a single net row, or with net rows among others, needs the option.

**What is left.** Two cancelling slips in books with one row a day are the bytes of right netted books, and pass unless `--netting transaction` is given. An invented row still matches an omitted movement of
just its amount. Nothing in either file shows the error. The answer and the certificate count such rows. A day that adds up to nothing still needs its row of zero, since only the rows know the books' zone.

**Test.** Those in `netting.rs` of the matching tests.

**What an independent test of the fix found,** run by a model. A row of 0 for a real transfer of zero passed for proof of netting, and so hid an omitted round trip of 5,000,000. It no longer counts in a token that has
such a transfer. One fund's net rows also vouched for the file's other funds. [Both rules have since been replaced](one-fund-vouched-for-another.md).
