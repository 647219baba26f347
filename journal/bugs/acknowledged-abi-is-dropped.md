# An ABI got 200 and was not stored

**Found by** an independent study of 0.4.0, run by a model. It was a known issue, left open by choice.

**How it showed.** ERC-20's own ABI was bound to a token. A clashing ABI was then bound to the same token, which should have been refused,
and the token left every balance.

**Cause.** Two. `Decoder::admit` compared only the rules' claims, and an ABI that affirms a built-in event changes no claim. And when
it found no change, `add_abi` replied before it reached the fence, the query log or the ledger. In the other order, the usual ABI after
the odd one also got 200, though it contradicts it.

**Fix.** What an ABI affirms counts as a change. An ABI that really changes nothing is committed as `Command::Noop`, so it is logged,
and shuts out an earlier ABI that is still on its way.

**Cost.** An affirming ABI makes a decoder version, so history is decoded again though no row moves. A list of bindings beside the
versions would avoid that, at the price of a second registry to pin, back up and record. Binding a token is rare, so I took the decoding.

**Test.** `an_abi_that_only_affirms_a_built_in_event_keeps_a_clashing_one_from_its_contract_in_either_order`, which was an expected failure.
