# A lost attachment failed every later check and backup

**Found by** two independent tests of 0.7.0, run by models: one of the operator's tools, and one with a recorded load.

**How it showed.** One attachment was lost, and its break was explained anew, as the manual said. `check` and `backup` went on failing, and the alert for too few copies never ended. So a later fault had no signal.

**Cause.** Only files of entries could be given up. By reading, a package was also refused for good if the attachment's break had been cleared or superseded, since such a break cannot be explained anew.

**Fix.** `breaks give-up` takes lost attachments off the ledger's list too, and its entry names them. A package then goes without the file, and its warnings name the break and the file's hash.
Until then `status --check` fails, as it does for a lost file of entries.

**Cost.** None.

**Test.** `a_lost_attachment_fails_checks_and_backups_and_its_package_only_until_it_is_given_up`.
