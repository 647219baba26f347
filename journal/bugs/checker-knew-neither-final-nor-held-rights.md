# The checker knew neither `final` nor rights that wait

**Found by** the first full run of the checks after the two changes. Every scenario with analysts failed, and so did the checker's own tests. Neither was a fault of the product.

**`final`.** The checker asks a question again with the block that its answer named, and wants every field equal. The first answer was "so far", and the second is final, as intended. A cursor carries that mark, so
it differs too. Those two fields are now left out only if just one of the two requests named a block. In their place, `bounds` judges `final` in every first page of holdings, statements and movements.

**Rights.** When a group's fund is changed, the old one goes at the commit, and the new one comes [once the archive has it](user-shows-before-it-is-safe.md). One probe of 59 saw neither, with slow syncs.
The checker now allows no fund while such a change is unacknowledged, and at no other time. Its self-test plants an empty list outside that time.

The record of the failed run of `members` passes under the new rules.
