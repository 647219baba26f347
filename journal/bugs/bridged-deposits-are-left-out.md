# On Polygon and HyperEVM, certified holdings lacked bridged deposits

**Found by** a search of other chains' formats and public reports, run by a model, with recorded blocks behind a mock endpoint.

**How it showed.** A wallet that got 41,510,000 base units was certified to hold nothing, with no warning, and the endpoint that served the deposit was called false.
On Polygon, a wallet with 7 coins was certified to hold -3e18 of `0x…1010`.

**Cause.** Both chains bring tokens in by transactions that no root covers, and `init`, `demo` and `signer` took any chain ID. The manual said that Polygon was not indexed, but
only a type of transaction from block 80,084,800 on stopped it. One address of the native coin's logs was used for every chain.

**Fix.** [One table of chains](../known-chains.md). These two and OP Mainnet are refused, and an unknown ID needs `--accept-unknown-chain`. Answers and certificates of an existing cluster
of such a chain carry a warning, and leave Polygon's coin out.

**Cost.** A script that starts a chain with an ID of its own needs the option. On Polygon, a closed period's holdings lose their false row of the coin.

**Tests.** `a_chain_whose_holdings_would_be_wrong_is_refused_by_name_and_an_unknown_one_needs_consent`, `answers_and_certificates_of_an_unknown_chain_say_so`,
`both_verifiers_know_the_same_chains` and `both_verifiers_warn_of_polygon_and_its_coin_in_a_certificate_of_0_6`.
