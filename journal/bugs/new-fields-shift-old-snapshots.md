# New fields of the record's state made old snapshots unreadable

Found before any release, by an existing test.

**How it showed.** A snapshot in the format of 0.3.0 was refused as malformed.

**Cause.** Such a snapshot is completed with the defaults of the fields that it lacks. The record's state had gained two fields, which were written there but are not read under old rules. Every default after them was shifted.

**A wrong guess.** A store's new `cache_bytes` was blamed first. Leaving it out changed nothing.

**Fix.** The record's default is written as 0.5.0 had it. It costs nothing.

**Test.** `a_log_of_0_3_gives_one_state_wherever_the_snapshot_stands_and_however_it_was_founded`.
