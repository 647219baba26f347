# A `Deposit` that indexes its amount was credited to that number

**Found by** an independent test, run by a model.

**How it showed.** A wrapped token whose bound ABI declares `Deposit(address holder, uint256 indexed amount)` was certified with 10 for 5,010, with
no warning.

**Cause.** [The fix for `Transfer`](transfer-that-indexes-its-amount.md) let an ABI contest only the built-in tables. `Deposit` and `Withdrawal` have
none, though a rule counts them.

**Fix.** The rule `wrapped` does not apply to such a token, so both events are unexplained, and they name the holder in their data. No outcome
changes, so nothing is decoded again, and a certificate needs no new rule. These are the only other events that a rule counts and that can be indexed
in another way with as many topics. With no ABI bound to the contract the bytes are those of an ordinary deposit, and are still read as one.

**Tests.** `a_standard_event_that_is_in_no_balance_is_flagged_in_every_answer_with_or_without_an_abi`.
