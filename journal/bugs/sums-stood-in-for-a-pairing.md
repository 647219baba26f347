# The witness took equal sums for a pairing

**Found by** an independent test of clearing and packages, run by a model, before any release had the code.

**How it showed.** Three breaks that nobody had corrected were `cleared` in a package.

| The later run | The break |
|---|---|
| Had the same file and `--window 366` | A row with no hash, and a wallet that joined with that amount seven months later |
| Had the same file and `--exclude` | An unrecorded joining and an unrecorded leaving of one wallet |
| Had the excess in a second row of that hash, in another wallet and under the threshold | A `wrong_amount` |

**Cause.** The exact comparison added up each hash's rows and movements, wallet by wallet. All that had no hash fell into one such sum. The property test had no wallet that joins, and its judge also looked at one wallet only.

**Fix.** [It pairs one row with one movement](../cleared-needs-a-witness.md), and adds up nothing. What has no hash never pairs. A row that is left over in any wallet spoils its whole transaction.

**Cost.** A correction in split or netted rows is set aside, and so is one of a joining or a leaving.

**Test.** `whatever_the_books_the_options_and_the_order_of_runs_only_what_agrees_exactly_is_cleared` now has rounding, netting, and wallets that join and leave. Its judge asks of each row whether it is true. It failed within 17 runs with each of three rules switched off: the spare row in another wallet, the refusal of sums with no hash, and the cover of the whole period.
The three tests in `reconciliation/tests/matching/exact.rs` have the single cases.
