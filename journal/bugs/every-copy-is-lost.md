# What is lost on every disk that held it is gone

**Found by** reasoning, in [the journal of copy sets](../copy-sets.md). It is beyond the fault model.

**How it shows.** If all three disks of a set are lost before repair, so are their files. Blocks are fetched again if an endpoint has them.
If most voters' disks are lost, changes since the last backup are.

**Where no fix is possible.** A write is acknowledged once some nodes have synced it, and losing just those nodes leaves no trace of its
bytes. More copies only change the number.

**A surviving member.** With most voters gone, a survivor cannot know that it has every entry, so it must not go on by itself. But it
usually has changes that are newer than the last backup, and no command could go on from those. Only an operator can make that choice, so the fix
is an option: `resolve-conflict --keep --accept-loss` takes a member that has met no conflict. Its test is
`the_one_member_whose_disk_is_left_goes_on_if_the_operator_accepts_the_loss`.

**What holds.** The loss is never silent. Lost blocks are gaps and fail the answers that need them, a lost piece of the query log is
named, and a ledger without a quorum answers nothing.

**Tests.** `lost_events_and_records_are_fetched_again` and `a_total_restart_tolerates_one_empty_disk_of_three_and_not_two`.
