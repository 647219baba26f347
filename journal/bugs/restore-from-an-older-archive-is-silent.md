# A restore from an older archive used breaks' IDs again, and warned of nothing

**Found by** a review of the known issues, and shown by independent tests of the operator's tools, of an audit and of the core. Models ran them all.

**How it showed.** An older copy was put back in the archive's place, or named with `set-archive --accept-older-copy`, and then restored. An ID went to another fund's break, and a signed package showed an approval that a lost entry had replaced.

**Cause.** IDs skipped, and the registers were marked, only if `restore` itself was given the option. [Versions had the same fault](restore-reuses-a-version.md), and the registers repeated it. Only a starting member read the note that `set-archive` leaves.

**Fix.** Every restore and rehearsal skips IDs and marks the registers, and prints how new the archive is before it changes anything. It takes the note for the option, so it then also waits for the chain's newest checkpoint.
If the operator has accepted a loss, a package also warns for as long as it shows an explanation from before, since a new run keeps that and its approval. After other restores that would mean signing off every break again for a loss that nobody suspects.
It asks for no confirmation, since scripts that follow the manual must go on working.

**Cost.** After any restore, new IDs have 16 digits, and a package has a warning until its runs have been saved again.

**Test.** `a_restore_from_an_older_copy_says_how_new_that_is_uses_no_id_again_and_warns`, `after_an_accepted_loss_a_package_warns_until_its_breaks_are_explained_anew_too`.
