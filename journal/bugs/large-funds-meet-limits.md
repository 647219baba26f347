# Very large funds cannot be certified, or asked for their balances

**Found by** a reading of the manual's limits against its promises, run by a model. It is open.

**How it shows.** A certificate of over 256 MiB is refused, and so is a package that would hold one. That is a statement of about a million tokens, or about 600,000 transactions.
On Ethereum, `balances` refuses a question of over 10,000 calls. No answer is wrong or cut short.

**Cause.** Both limits are meant. The first is part of the certificate's format, and bounds a verifier's memory. The second bounds what one question takes of an endpoint's quota, which ingest needs too.

| Option | Why it was not taken |
|---|---|
| Raise the size of a file | The verifiers that auditors already have reject it, and [memory grows with it](../large-certificates.md) |
| Cut a statement into files by range of tokens | It would work. But each part must sign its range, or a lost part would pass for no holdings. That is a new format, in both verifiers and the replay |
| Leave the fund out of its package | The package would look whole. `--funds` does it on request |
| Lift the limit on calls | A fund of a million wallets could spend the quota, and stop W |
| Give `balances` pages | It would work, and is a new interface. Wallets can be asked for one by one today |

None of these was built.

**What changed.** All of these refusals now have the code `limit`. Two had `invalid`.

**Tests.** `known_issue_the_balances_of_20_000_wallets_are_refused` and `a_certificate_that_is_too_large_has_met_a_limit`. Neither makes a fund of that size.
