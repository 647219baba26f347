# A damaged backup restored to other holdings under the same digest

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One bit of a wallet's address was flipped in a backup. `restore` exited 0, and a request that named the funds' version and
digest got other certified holdings.

**Cause.** The file had no checksum, and the digests in it were copied and never worked out again.

**Fix.** A backup of the third format ends in the SHA-256 of all its text. The node adds it as it streams, so a file that `curl` saved has
it too. `backup` checks it before it replaces an earlier file, and `restore` before it writes anything. A checksum is checked whatever format
the file names, since the digits 3 and 2 differ by one bit.

A backup of 0.3.0 is held to what it has: its imports are made again and must give the same digests, its signing key must be the last one
listed, and its checkpoint must be signed by its chain. Its users and log have nothing to be checked against, and a backup of 0.2.0 has no digests.

**Cost.** A backup can no longer be edited or reformatted, and 0.3.0 cannot restore a new one.

**Tests.** `a_backup_with_one_flipped_bit_is_refused` and `a_backup_without_a_checksum_is_held_to_its_digests_and_signatures`. Both fail on 0.3.0.
