# A digest confirmed guesses about hidden funds

**Found by** an independent test, run by a model.

**How it showed.** An analyst who had been limited to one fund tried every wallet of the chain against `funds_digest`, and found which one a hidden
fund had gained.

**Cause.** The digest was an unsalted hash of all funds. It stood in every answer and certificate, a pin tested it online, and a cursor had 8 bytes
made from it.

**Fix.** An answer has the digest of the funds that its user may see, and a pin is compared with that. A cursor covers only its own fund, and a
certificate has no such digest. A secret salt would have let all users share pins, but needs a new secret in the ledger and in backups, breaks every
earlier pin, and gives equal lists different digests on two clusters. The number of the version still shows that something changed.

**Tests.** `nothing_that_a_limited_user_gets_depends_on_the_wallets_of_other_funds`, `users_are_checked_limited_and_logged`.
