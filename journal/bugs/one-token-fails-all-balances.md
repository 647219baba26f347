# One bad token failed all of `balances --tokens`

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** A wallet held a token whose `balanceOf` failed. Behind geth's or Nethermind's words for that, the whole question got 503. So it did behind an archive node that serves no old proofs.

**Cause.** Few phrases for a failed contract were known. And an empty result was believed only with a proof that the node still had the state.

**Fix.** The list has the other failures of a contract (`ethereum-rpc/src/client.rs`). In place of the proof, a contract that gave a number is asked once more.

**Not done.** Taking every unknown error for the contract's would need no list. But a node's own trouble would then hide a token that differs, [as it once did](balances-passed-without-comparing.md). So an error in unknown words still fails the question.

**Cost.** None.

**Test.** `a_token_that_gives_no_number_does_not_fail_the_others`, which fails without the fix.
