# An empty ledger could be kept in place of a damaged record

**Found by** an independent test, run by a model, before any release had it.

**How it showed.** Every voter had an empty disk, and one bit of the record's last entry was flipped. Each member said that it was waiting for the others, and none named the damage.
`resolve-conflict --keep`, the manual's last resort, then reported success, and ended the record with a ledger that had no users and no chain. Putting the damaged object back no longer helped.

**Cause.** Only the record names the voters to empty disks, so the rule found no candidate and took that for another member's turn. `keep` did not look at what it kept.

**Fix.** The rule names the damage if no member at hand has a log, and `keep` refuses an empty ledger.

**Tests.** `empty_disks_name_a_damaged_end_of_the_record_and_none_of_them_can_be_kept`.

**The model.** The same test tried twelve wrong rules on the model, which caught five. One that it missed trusts a record that is shorter than a member remembers: with two generations,
the record cannot go back to before the disks' own. It now has runs with three, and catches that. The other six concern a damaged record, conflicts, the wait for every voter and voters that have just changed.
The model had no damage then, and never expected a conflict. [What it catches now](../record.md#wrong-rules).
