# The check of decoding shared its code with the decoder

**Found by** a review of the documented limits, by a model. No event is known to have been decoded wrongly.

**How it showed.** With a fault put into a rule's check of an encoding, approvals were skipped, or malformed transfers decoded, and both
sealing and the audit passed.

**Cause.** The anti-join judged an outcome with the function that had made it. Where a shape decides the outcome, it judged only a page's
first such event, and asked the decoder which shapes those are.

**Fix.** The audit, in the background and in `check`, decides every event again by another method. It writes the values out with offsets
and padding of its own, and an event fits if the bytes are the same. A library's decoder was not used, since one that follows offsets can
be made to take exponential time by an event on the chain.

**What stays.** Sealing checks as before, so such a fault would be found after its blocks were certified. A disagreement there would stop
W, which no event may do. The two methods share the parsed ABI and its scope, and the second does not name the reason for a skip.

**Cost.** The audit unpacks and encodes every event once more for each decoder version.

**Tests.** `the_audit_finds_a_fault_in_the_check_of_an_encoding`. Against false alarms: `the_audit_and_the_decoder_agree_on_the_padding_of_every_scalar`,
and `strictness_agrees_with_a_reference`, which now holds both methods against a library.
