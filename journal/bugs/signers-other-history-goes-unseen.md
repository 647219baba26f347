# A signer's other history made no dispute

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Finalized blocks changed, and a signer signed the new ones. An orphaned transfer stayed certified, and got new certificates, in three cases:
another signer had stopped at a higher block of the old history, the cluster's endpoint was down, or that endpoint was syncing again.

**Cause.** Histories were compared for each endpoint. On Ethereum an endpoint's checkpoint is the highest of any signer, and is given only while the endpoint answers and has that block.
That is right for choosing what to fetch, but it left out evidence that the nodes had in hand.

**Fix.** The search for a dispute goes over *witnesses*, which are the endpoints and each signer by itself.

An independent test of that fix, run by a model, saw the orphan stay certified for 31 to 95 s more while the endpoint was down. Each step of the search for the lowest conflict waited for every witness.
Leaving out the endpoints that rest still took 12 s, since one rests only after it has failed. A step now ends at the first conflict, or once every signer has answered. Only that test's script shows this part.

**Cost.** Each node with the ledger role asks each signer for its newest checkpoint about once a second, which costs the signer no call to its endpoints.
A signer that stays on the fallen history raises the dispute again after a restore, however far behind it is.

**Test.** `a_signers_other_history_is_a_dispute_though_it_is_shorter_or_no_endpoint_is_up`.
