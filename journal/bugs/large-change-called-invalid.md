# A change of over 64 MiB was called invalid

**Found by** a review of the manual against the code, by a model.

**How it showed.** An import that took over 64 MiB as stored got 400 `invalid`, where every other size that is too large gets `limit`.

**Cause.** The ledger's client had only the general refusal to give.

**Fix.** It has one of its own, which becomes 413 `limit`.

**Tests.** `a_large_request_is_applied_everywhere_and_an_oversized_one_is_refused` and `a_change_that_is_too_large_for_the_ledger_has_met_a_limit`.
