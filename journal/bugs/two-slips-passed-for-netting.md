# Two cancelling slips passed for netting

**Found by.** It was a known issue, [left by the last fix](a-days-net-amount.md).

**How it showed.** On each of two days 1,000 came in and 50 left, and the books had 950. That was taken for proof that the books net their days, so they agreed.

**Cause.** The rule guessed how books are kept from their own rows. [It had been narrowed once](one-fund-vouched-for-another.md), but wrong books can have the very bytes of right ones.

**Fix.** A row nets a day only with `--netting day`. Otherwise the file is refused, with the line. The count of telling rows is deleted, and one row a day no longer changes the order of matching. That test remains only to replay
certificates of 0.6.0. Both verifiers reject a new certificate with a net row and no consent, and warn of an old one.

**Wrong guess.** The first fix rejected an option because right books would have thousands of breaks by default. A refusal that names the option has no such cost.

**Test.** `errors_that_cancel_within_a_day_never_show_that_books_are_netted` and `omitted_round_trips_do_not_show_that_books_are_netted`.
