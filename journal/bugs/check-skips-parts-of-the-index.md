# `check` passed some wrong sums of the holdings index

**Found by** a review of the documented limits, by a model. Reading the audit for the fix gave the last three below. Each was shown with a
file that a test made wrong, and none is known to have been written by the product.

**How it showed.** The audit passed:

- a sum with too late a first block, before which a page of movements does not look;
- a fold's sums of a replaced definition, or its counts under an earlier decoder version, once the files below had been written anew;
- an emitter too many in a recount;
- an emitter left out of a list, if some earlier block had no file;
- a wrong amount of an internal transfer, which changes no balance but is in statements;
- a segment's counts under an earlier decoder version;
- the part of a patch that ends within a segment.

**Cause.** The audit compared only what a file and its inputs had in common, by a checksum that had to be additive, and took "nothing
to compare with" for agreement.

**Fix.** It gets the other side as a question would: from the files below, and from the stored events where those lack something. Sums
are compared by amount, count and first block, and legs posting by posting.

The background audit [does not read those events](simulation-does-not-replay.md).

**Cost.** `check` reads a segment's events a second time if its file counts under an earlier decoder version, and again for each
fold above it that has something which the files lack. While the index is being built, it may read all earlier blocks for a list. It
holds the inputs of one of a fold's files in memory, where it held one input. None of this is measured on a long chain.

**Tests.** `the_audit_finds_a_sum_whose_first_block_is_wrong`, `the_audit_finds_a_wrong_sum_of_a_definition_that_has_been_replaced`,
`the_audit_finds_wrong_counts_under_an_earlier_decoder_version`, `the_audit_finds_an_emitter_too_many_in_a_recount`,
`the_audit_finds_an_omitted_emitter_though_earlier_blocks_have_no_file`, and new cases in `the_audit_finds_a_patch_that_lacks_a_funds_legs`
and `the_audit_notices_an_index_that_differs_from_the_transfers`.
