# A flipped bit could change an entry of the query log

**Found by** a model's reading of the formats for damaged input. It had not been seen in a run.

**How it showed.** In a test, a spool's `select 2` was changed to `select 3` before its collection. The log then had both questions, and
named no loss.

**Cause.** A spool's lines were bare JSON. One that parsed was believed, and one that did not was taken for a write that a crash had cut
short, and passed over.

**Fix.** The node that makes an entry puts its length and an XXH3 checksum before it. The collector drops a line that fails, and counts
its spool as one that lost something, so two such spools are a named loss. Only a file's last line may be shorter than it says, since a
failed write is now cut off again before the next. Lines of 0.3.0 and earlier are still read.

**Cost.** 26 bytes a line. 0.3.0 cannot read the new lines.

**Tests.** `a_damaged_line_is_never_read_and_two_are_a_loss`, which fails without the fix. `every_flipped_bit_is_damage_and_no_cut_is`,
`lines_that_a_power_loss_cut_short_before_their_answer_are_no_loss` and `spools_that_0_3_left_unsynced_in_this_boot_are_whole`.
