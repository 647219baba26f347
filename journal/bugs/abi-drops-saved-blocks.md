# A new ABI, or a crash, dropped saved blocks above W

**Found by** an independent test of a record under faults, run by a model. It reported `abi-drops-saved-blocks` and
`crash-drops-saved-blocks`.

**How it showed.** Blocks above W were stored, and the endpoint then stopped serving one of their events. After `abi add`, or while the
holders of a file were down, those blocks left `blocks`, and came back as a gap. No fork had happened, and the events had been saved.

**Cause.** The tip's owner had one tool for an unsettled segment that answers could not use, whether it was older than the active decoder
or its files counted as lost: it rolled back from there, as for a fork, and fetched the blocks again. That assumes that an endpoint will
serve them again, which is the one thing that this system never assumes elsewhere.

**Fix.** The owner builds the replacement first (`ingest/src/tip/mend.rs`): from the segment's own files if they can be read, and else from
the endpoints. It commits it as a `Rewrite`, which the ledger takes only for the same blocks between the same borders. Until then the old
segment stays, so a holder that comes back makes it readable again.

**What I first got wrong.** My test waited for the owner to report a mismatch with the endpoint. A withheld event makes no such report, so
the test now counts the owner's requests.

**Tests.** `a_new_decoder_drops_no_saved_block` and `an_unsettled_segment_that_cannot_be_read_goes_only_when_it_is_replaced`. Both fail
without the fix.
