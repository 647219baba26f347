# A silent first endpoint delayed every `balances`

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** Five questions took 5, 10, 20, 40 and 40 s, beside a sound second endpoint. They now take 2 s for the first, and under a second after that.

**Cause.** The endpoints were asked in a fixed order, each to the end of a time-out that doubled.

**Fix.** After 2 s the next is asked as well, and one that was overtaken is asked last for 30 s (`ethereum-rpc/src/choice.rs`). The signers are chosen by the same code.
Keeping to the last that answered was simpler, but `balanceOf` is an endpoint's mere word, so the operator's order should come back.

Ingest keeps its own choice of endpoints, which also spreads load, remembers lies and serves Corvid. All share one client for batches, rates and repeats.

**Cost.** A question that takes over 2 s is put to more than one endpoint.

**Test.** `a_silent_endpoint_is_overtaken_and_then_asked_last`.
