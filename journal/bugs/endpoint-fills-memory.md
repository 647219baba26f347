# A lying endpoint filled a node's memory

**Found by** an independent test of the core, run by a model.

**How it showed.** Asked for the tip's headers, an endpoint sent 96 blocks of 32 MiB. The node grew from 60 MiB to about 3 GiB.

**Cause.** `Source::ask` limited the number of frames in a reply, but not their kind or their size.

**Fix.** A frame of a kind that the request cannot have ends the reply as malformed (`ingest/src/source/reply.rs`). That alone would leave
the same flood in replies for single blocks, of which a node reads dozens at once, and no frame can be checked before it is whole. So
frames of over 4 MiB that are arriving from one endpoint share 256 MiB, and a reply for one block is not read past such a frame.

**What remains.** A block that has arrived is held while it is used. A fetch can so hold eight of up to 256 MiB: made-up tip blocks that
match their own headers, or faulty ones whose fingerprints are being asked for. That is by reasoning, and was not run.

**Cost.** Very large blocks from one endpoint arrive one after another, and each costs a new connection when it is asked for alone.

**Tests.** `a_reply_with_blocks_in_place_of_headers_is_dropped_at_the_first`, `a_reply_for_one_block_is_not_read_past_a_large_one` and
`of_many_replies_with_the_largest_frames_one_is_taken_in_at_a_time`. All fail without the fix.
