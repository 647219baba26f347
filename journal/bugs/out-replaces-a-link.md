# `backup --out` replaced a symbolic link

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The path was a link to a file on another volume. The command exited 0, the link had become a plain file on the local disk, and
the file that would outlive that disk was still the old backup.

**Cause.** A file is made durable by writing it beside its name and renaming it, and a rename replaces whatever has that name.

**Fix.** The one routine that writes files so follows links first, and refuses a name that is a pipe, a device or a folder.

**Test.** `a_backup_goes_where_a_link_leads_and_replaces_only_a_plain_file`, which fails on 0.3.0.
