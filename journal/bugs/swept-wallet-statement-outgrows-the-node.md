# Ten lines of a statement took more memory than the node had

**Found by** an independent test of the indexes of 0.7.0, run by a model.

**How it showed.** A fund owned a wallet with 150,000 tokens in 585 separate spells. The first page of its statement took a node past the 5 GiB that the manual allows.

**Cause.** What a wallet holds before a period is brought or taken at each later start and end of a spell. A direct sum wrote one posting for each asset and each of those blocks, 175 million here, although a statement only adds them up. Nobody was charged for them.

**Fix.** A question now says which later blocks it need not tell apart. The sum multiplies the balance by the number of starts, and of ends, in each such stretch. The same shortcut serves the blocks inside its span, which cost no memory before but as much time.
Movements do need each block, so the postings of any direct sum are now charged to its user as they are written. A sum that outgrows that gets `limit`, and one that nobody waits for stops.

Other questions about the same fund then showed that guard at work: the first page of its movements, and of its unexplained events, got `limit`. They had been given all those postings, and used none. They now get none, or their sums.

**Cost.** If one wallet has over eight spells in the period, a large fund's shared sum serves only that period. A fund without stored sums whose postings exceed one user's memory is refused, where it might have fitted a large machine.

**Test.** `what_a_swept_wallet_carries_in_a_period_takes_two_postings_for_each_asset`, `a_question_about_a_swept_wallets_events_gets_no_posting_for_each_spell` and `postings_that_outgrow_their_users_memory_are_refused_and_leave_no_charge`.
