# A write that was advancing was given up

**Found by** a model's profile of a backfill at 100M events, whose slow runs had left 80 to 87 bytes an event in the archive in place of 68.

**How it showed.** The backfill went on for up to 28 s after W, and took up to a third more CPU.

**Cause.** A write to a folder or a store had a fixed time for its size, and all shards of a run shared the disk at once. The folder's copy was then dropped, a third store was written, and the files were uploaded again.
After one slow write, all passed the folder over for 15 s.

**Fix.** [Writes are judged by their progress](../one-machine.md#writes-that-advance), and a job has 128 MiB on its way at once.

**Cost.** A slow folder now sets the pace of a backfill, as W had to wait for it anyway. A folder that hangs delays each write by 5 s or more, until it has been silent for 15 s.

**Test.** `a_slow_write_to_a_folder_is_finished_and_not_left_to_a_later_upload`, which fails without either part of the fix. The tests in `store/src/pace.rs` and `large_shards_are_written_few_at_once_and_small_ones_together` were not run without it.
