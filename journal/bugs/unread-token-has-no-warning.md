# A certificate did not warn of an unread token's transfers

**Found by** an independent test, run by a model.

**How it showed.** A fund received 500 of a token whose bound ABI indexes the amount of `Transfer`, so the token is in no balance. Books without it
got a certificate with no break and no warning. A replay then listed as proved: "Standard token events that name these wallets and that no rule
counts: 0." Nor did a certificate warn of a held token that had emitted an event such as a rebase, which names no wallet. `reconcile` warned of both.

**Cause.** The warnings read only `unexplained.wallet_events`. An unread token's transfers are counted as undecoded, and the replay skipped every event
in the form of an ERC-20 transfer, whatever the token's rule.

**Fix.** A replay counts them. Without one, both verifiers warn of the undecoded events that name the wallets if the file lists an unread token. That
may be a false alarm: the index keeps only a wallet's total of undecoded events, so the file cannot say whose they are. Both also warn of
`unexplained.tokens`. The file is unchanged, so earlier certificates get the warnings too.

**Tests.** `the_transfers_of_an_unread_token_are_warned_of_and_counted_by_a_replay`, `a_held_token_with_events_that_no_rule_counts_is_warned_of`,
`both_verifiers_give_as_many_warnings`.
