# `status` called the archive whole without the registers

**Found by** independent tests of the operator's tools and of the core under faults, each run by a model.

**How it showed.** A lost archive was made anew. `status` said `archived through W` and passed `--check` while 240 MiB of attachments were still on their way. The disks were given up, as the manual allows, and the sign-offs went with them. No alert fired either.

**Cause.** That line had its own list, of blocks and the query log. The registers came a release later and were never added. Their files were also uploaded behind any indexes.

**Fix.** The line, `--check` and the alert read [one list of what must be kept](../one-list-of-what-must-be-kept.md). The registers' files are uploaded before indexes.

**Cost.** `status --check` now also fails while the archive lacks blocks, as after an upgrade from 0.4.0.

**Test.** `the_registers_count_as_unarchived_until_each_file_is_back_and_recorded`, `the_disks_may_go_once_status_vouches_for_a_new_archive`.
