# `backup` replaced the last copy of entries that its cluster had never heard of

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** A cluster was restored from an older copy of its archive. The nightly `backup` then replaced the only file with a later explanation, its attachment and its approval, and exited 0. It did the same after `breaks give-up`.

**Cause.** The guard began from the files that the new backup lists and could not read, and looked for those in the old one. Two fixes had each added a way for a file to be lacking. What the new backup does not list at all was never compared.

**Fix.** The guard begins from the old file, and ignores both lists. It hashes every entry and attachment that is really in each file, and replaces the old one only if the new one has them all. So it does not matter why something is lacking, or whether other entries have taken its number.
The same rule guards `.incomplete`, which had been replaced unseen, and a file that cannot be read as a backup is left alone.

I first spared only an empty file from that. An existing test replaces a file of three bytes, as users would expect, so the exception is any file too short to hold a backup's keys.

**Cost.** `backup` reads the old file as well as the new. After a loss, or over a damaged or foreign file, it fails until someone moves that file away.

**Test.** `a_backup_replaces_no_file_with_entries_that_an_older_archive_lacked_or_has_others_for`.
