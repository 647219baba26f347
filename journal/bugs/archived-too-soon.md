# Status called history archived just after the archive had gone back

Partly reversed: W now [waits for the listing](../history-in-the-archive.md#what-a-second-reading-changed).

Found by an independent test, run by a model.

A cluster was stopped, its archive was put back to an older copy, and it was started again. It mended the record, answered, and
reported `archive_missing_blocks` as 0. The test believed that, destroyed the nodes and restored from the archive. 256 certified blocks were gone,
and could have come back only from a source.

The ledger lists each file's copy in the archive until a store reports it absent. One store finds that by listing the archive, at least 2 s
after a start, and much later if there are millions of objects. Until then the ledger's list was shown as fact, although the
member that mended the record knew that the archive had lost things.

The first guess was that uploads were counted before they were recorded. That was a real fault too, but the test still failed once it was fixed.

| Option | |
|---|---|
| List the archive sooner | The time is shorter, and still grows with the archive |
| Doubt the archive after every start | Every ordinary restart would report its whole history as missing |
| Mark every copy as damaged | All of history would be uploaded again, and files that only a bucket has could not be read meanwhile |
| **Doubt it when the record is mended** | An archive that goes back loses the record's last entries with its files, so this is when it matters |

Whoever writes the record anew now first commits `RecordStep::Mend`. Every block through W then counts as missing, and the archive is listed
at once. The doubt ends when the store has reported what is absent, and then `ArchiveReport::Listed`. W and answers do not wait for it.

Objects that are deleted from `files/` alone are still found only by a read, the next listing or `check`.

Tests: `after_the_record_is_mended_history_counts_as_archived_only_once_its_packs_are_there`,
`a_start_on_a_record_that_lacks_something_needs_every_voter_and_mends_it` and `a_running_leader_mends_a_record_that_is_rolled_back_or_damaged`.
