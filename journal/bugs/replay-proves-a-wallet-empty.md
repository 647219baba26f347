# A replay proved that a wallet with balances held nothing

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** The holder of a cluster key signed a lone wallet's certificate with no rows, and with the wallet's hold
starting after the bound. `verify --replay` said that the rows were proved right.

**Cause.** A replay takes holds as given. For a fund the verdict calls them attested, but a lone wallet's title has only the
address, and nothing required its hold to cover every block.

**Fix.** Both verifiers require a report with no fund's name to have one hold, from block 0 with no end. The project's
history has no other form of it, so honest certificates still verify. For a fund, the verdict now says that the blocks of
each hold are attested too.

**Cost.** None.

**Test.** `a_wallet_that_is_named_by_its_address_counts_at_every_block`, seen to fail. The same files go to both verifiers in
`both_verifiers_accept_and_reject_the_same_files`.
