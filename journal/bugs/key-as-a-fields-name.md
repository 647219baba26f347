# `status` showed an endpoint's key that came as a field's name

**Found by** an independent test, run by a model.

**How it showed.** A proxy added a field to a header, named after the key in its URL. The gap's reason listed the unknown fields, so every user could read the key.

**Cause.** Errors' messages were already reduced to their codes. The names of fields were the one text of an endpoint's that was still shown.

**Fix.** The reason says only that there are unknown fields. Removing the parts of the URL from the names would miss a key that is cut, or in another case.

**Test.** `false_logs_stop_w_at_their_block_and_are_named_once_a_true_copy_comes`.
