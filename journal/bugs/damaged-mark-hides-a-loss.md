# A damaged mark hid a loss in the query log

Found by an independent test, run by a model. An answered question vanished with no loss named, when its three holders lost their disks and one bit of its mark in the archive was flipped.

The collector took a damaged mark for an absent one, on the ground that the stream's copies might still speak. But the mark exists for just the case in which they do not, or have gone back.

A damaged mark whose writer no longer reports the stream now names a possible loss since the last round. The narrower fix, a loss only if no copy is left, would miss copies that went back to
shorter images. `a_damaged_mark_of_a_writer_that_is_gone_is_a_named_loss` fails without it.

A mark that is deleted, together with the loss of all its holders, still leaves no trace.
