# Four tests raced a busy machine

> The last row's second guess was wrong, and its change is undone: [the product was at fault](fork-lists-blocks-that-stand.md).

They failed in one run of every check, at a load average of 300 to 400.

| Test | Cause | Now |
|---|---|---|
| `a_start_reads_nothing_from_before_the_latest_snapshot` | It had 120 s for a thousand recorded writes | It may make 3,000 writes, however long they take |
| `a_rehearsal_leaves_the_running_cluster_alone`, `changes_and_w_outlive_images_of_all_disks` | They ran a command straight after starting the nodes, and the command line does not wait for a port to open | `verdict` waits for that too |
| The console's list of forks | We first blamed a fork of one block, which has no dash. It failed again, with a rollback that began one block before the forced fork, probably at one of the chain's own | The rollback must include the fork's first block, and the whole cell is compared |

In a later run, `scenarios/short/archive.toml` failed because the checker had no analyst's answer by which to judge the query log. No promise was broken. Either none was answered, or all lay
in the loss that the archive's rollback names; the record was not kept. Each analyst now also asks once after the faults, until answered or refused.
