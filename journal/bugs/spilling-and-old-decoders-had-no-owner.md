# Spilled files and earlier decoders had no owner

**Found by** reading, after [the uploads' fault](one-users-uploads-shut-others-files-out.md). Neither was shown on running nodes.

**Cause.** All users' sorts and aggregates shared 16 GiB of disk, so one user's could make every other query that spills fail. And a statement or an open transaction under an earlier decoder version kept that decoder, of up to 128 MiB, after the node's cache had let it go.

**Fix.** Each write to a spilled file takes its room from its user's share, as whole files do. A snapshot charges its reader for any decoder but the active one. The rules that holdings remember no longer keep their decoders.

**Cost.** All users together may now spill 20 GiB, so that one user keeps 16. Each statement under an earlier decoder is charged in full, even if they share it.
The other stores that run parts of such a query are not charged for its decoder.

**Tests.** `one_users_spilled_files_leave_room_for_anothers` and `an_earlier_decoder_is_charged_to_whoever_keeps_it`.
