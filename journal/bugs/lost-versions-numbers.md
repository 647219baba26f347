# A lost version's number was given to other content

**Found by** reasoning, in the project's own record (K60). I had argued that a fix needed a new stored form of each registry. It did not.

**How it showed.** After a restore, `resolve-conflict` or `--accept-loss`, the next import got the number of one that was lost. A program
that pinned funds version 7 with no digest then got other funds, certified. The same held for tokens and decoders.

**Cause.** A version's number was its place in its registry.

**Fix.** When a ledger goes back, each registry's next number becomes that moment in milliseconds since 1970 (`ledger/src/numbering.rs`). A table
from place to number is stored beside the registries and in backups, and is empty in a cluster that never went back. A skipped number is refused.
The holdings index only compares versions and takes ranges of them, so it is unchanged. The digests, the list of ABIs and the cache of decoders
went by place, and now ask the table.

A restore skips as it founds the ledger. The other commands mark the member's folder, and the member has the skip committed when it next runs
(`consensus/src/accepted_loss.rs`).

**Cost.** Versions after such an event have 13 digits.

**What it leaves.** A pinned digest covers each of these.

- The clock must be later than it was at the restore before.
- Disks that go back [unnoticed](../../docs/internals/consensus.md#what-cannot-be-detected) skip nothing. If two ledgers have given out one number
  before their conflict is found, the kept one's content stands.
- A marked leader takes no request before the skip. If a member with no mark is elected, an import could reach it in the moment before the skip does.

**Tests.** `a_restored_ledger_gives_no_lost_versions_number_to_other_content`,
`a_restored_cluster_refuses_the_numbers_of_lost_versions_and_answers_under_its_own`, and for the other two commands
`if_it_was_given_up_every_node_refuses_until_the_operator_keeps_its_ledger`.
