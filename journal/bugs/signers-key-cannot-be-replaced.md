# A lost signer's key stopped W for good, and a stolen one could not be withdrawn

**Found by** reasoning, when the signer was designed.

**Cause.** A cluster had one chain key for life, and every restore kept it. The only way on was `init`, without the users, the registries' versions, the closed periods and the query log.

| Option | |
|---|---|
| The old key signs its successor | A lost key cannot, and a thief can |
| A list of keys by height, in the ledger and in certificates | Both verifiers and the format change, and new certificates of old blocks still rest on the stolen key |
| Keep the blocks, and have old checkpoints signed again when a certificate needs one | The stored signatures are also one half of each dispute's proof, so a dispute of old blocks could not be placed |
| **Restore under the new key, and fetch the blocks again** | |

**Fix.** `restore --chain-key` (`setup/src/chain_key.rs`). The new signer must sign the very block at W, which vouches for all below it, before the old cluster is stopped. The new one answers nothing until W is there again.
Earlier certificates name the old key, and verify with it as before. No format changes.

**Cost.** A whole backfill with no answers, and blocks that no endpoint serves any more are lost. So it needs `--accept-missing-blocks`, and can be rehearsed. One run of a verifier cannot take certificates of both keys.

**What remains.** If over half of the signer's endpoints lie, a false chain is signed. Only checking validators' signatures would change that.

**Tests.** `a_restore_replaces_a_lost_chain_key_and_earlier_certificates_stay_valid` and `outside_the_fault_model_most_endpoints_can_have_a_false_block_signed`.
