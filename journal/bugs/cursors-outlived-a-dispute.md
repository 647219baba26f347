# Cursors went on through a dispute

**Found by.** Reading the code while other bugs of disputes were fixed.

**How it showed.** After a dispute had withdrawn a block, `FETCH` and a suspended portal still gave its rows, under the earlier notice that called them certified. Over HTTP the next page came as provisional,
but a CSV file has only its first page's heading.

**Cause.** PostgreSQL's check stood where a statement takes its snapshot, and a cursor takes none. An HTTP cursor does not say whether it was certified, so that was inferred from the end of the certified blocks, which a dispute lowers.

**Fix.** Every message that takes rows already confirms the ledger for the token, and now checks the bound in the same view. An HTTP cursor goes on as provisional only above W, which never falls, or if the request asks for that.
A flag in the cursor would have ended the cursors that clients hold across an upgrade.

**Cost.** None. One reply that is already being sent still runs to its end, as an answer from just before the dispute.

**Test.** `a_dispute_ends_the_cursors_of_its_blocks`.
