# `restore` often failed on a healthy bucket

Found by an independent test, run by a model. It was in no release, and lost nothing.

On a busy machine, 7 restores of 40 from a healthy MinIO ended with `Connection reset by peer`. The probe of conditional writes sends two in a row, and MinIO refuses both.
It appears to close the connection after the first, when the second may be on its way. `object_store` repeats any other request after a reset, but not a conditional write.
A node tries again by itself, so only commands failed.

A conditional write is now repeated too. Its callers already allow for finding their own bytes, since the library repeats it after a server's error.

Test: `a_conditional_write_is_repeated_if_its_connection_is_reset`.
