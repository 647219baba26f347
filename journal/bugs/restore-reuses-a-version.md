# A restore gave a version's number to other content

**Found by** a review of the known issues, run by a model. It was listed as having no fix.

**How it showed.** The archive was lost, and `restore --archive COPY --wrapping-key` took an older copy with no consent. Fund list 2, which had had one fund, then got another.

**Cause.** Versions skipped only with `--accept-older-copy`, which is asked for only if something names a later place. With no backup, nothing does.

**Fix.** They skip in every restore and rehearsal that has no backup which names an archive. That costs nothing but the look of the numbers. W does not wait as it does after a consent,
since a restore from the archive alone must answer with no source.

**Again, with a backup.** [An independent test](../check-of-the-rules.md) put an older copy back in the archive's own place, and restored it with a backup of the same age. We had let a backup vouch for the place that it names,
but it shows only that the archive is not older than itself. Nothing can show more, so versions now skip in every restore and rehearsal.

**Test.** `every_restore_skips_versions`.
