# The second signer was never asked

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** The first signer's node stopped following the chain. W stayed at 127 with a lag of 0, while the second signer had 639. W also stood if the first had lost its file and made a new key.

**Cause.** The cluster kept to whichever signer answered, and checked the signature only after it had chosen.

**Fix.** Every signer is asked for its newest checkpoint, and the highest that bears the chain key counts (`signer/remote.rs`). For an older one, null or a foreign signature sends the question to the next.
`status` says so if the only signer has another key.

**Cost.** Each poll goes to all signers. One that hangs delays a poll by 3 s, twice a minute.

**Test.** `a_sound_signer_is_heard_beside_one_that_is_stale_and_one_with_another_key`, which fails without the fix.
