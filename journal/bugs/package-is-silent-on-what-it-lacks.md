# A package did not warn of lost entries, or of differences that were set aside

**Found by** [independent tests](../independent-check-of-0.7.0-audit.md), run by a model. No release had it.

**How it showed.** A break was approved, a backup was taken, and a later run reopened the break. After `restore --accept-loss`, the package said `approved` with no warning, and the lost run's IDs went to other breaks.
And books that claimed 5 million against 900, saved with that token under `--exclude`, gave a package that both verifiers passed with no word of it. Only one sentence of its page had the count.

**Cause.** The registers' head did not know that it had gone back. The count of differences that were set aside was not among the warnings.

**Fix.** The head keeps when it last went back, and to which entry. `--accept-loss`, `--accept-older-copy` and an operator's choice in a conflict all set that, and IDs then skip to the time in milliseconds, as versions do.
A package warns while one of its funds' last runs is from before then. It also warns of how many differences those runs set aside.

| Rejected | Why |
|---|---|
| Warn in every later package | The warning would never end, and would be overlooked |
| Skip IDs by a fixed number | Two restores from one backup would give out the same ones |

**What is left.** A new run keeps an approval that the backup had, even if a lost entry had replaced that explanation. A fund whose every run was lost is only listed as not compared.

**Tests.** `a_backup_alone_has_every_entry_and_file`, `after_an_accepted_loss_no_number_of_a_break_is_used_again_even_by_a_slow_clock` and `no_way_of_comparing_clears_a_break_that_the_books_still_have`.
