# A quick liar kept a slow honest endpoint from being used

**Found by** an independent test of the core, run by a model.

**How it showed.** The honest endpoint took 2.5 s to begin its replies, which counts as silence. A liar held back checkpoints and made up a
block each second. W did not move in 100 s.

**Cause.** A node tried whether a silent endpoint was only slow when its linked blocks had stood still for 10 s. Made-up blocks moved them.

**Fix.** It tries every 10 s, whatever the others serve. Going by checkpoints would not do either, since a liar can hand out true ones as
late as it likes.

**Cost.** A slow endpoint is now in use beside quick ones. It is asked last, but a gap is listed only after it has answered too.

**Test.** `a_slow_honest_endpoint_is_used_although_a_liar_keeps_the_tip_moving`, which fails without the fix.
