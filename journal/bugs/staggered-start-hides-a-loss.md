# Voters that come back on images in two groups leave a loss unnamed

**Found by** an independent test of the core under recorded load, run by a model.

**How it showed.** One of five voters was paused and the archive was gone, while the others answered. Those went back to images, and started two at a time. Their questions were in neither the log nor a loss.
In a second case, nodes went back in turn while the archive was still gone, and `log` named the loss only once it was back.

**Cause.** [The earlier fix](restart-hides-older-disks.md) names the time if one round finds a quorum restarted. We had thought of a staggered start, and kept the old starts until a quorum answers.
But the paused voter and the first two made a quorum. Without the archive, a reader had no old starts at all.

**Options.** Keeping the old starts until the silent voters are back names less often. But it then names all the time that they were away, and nothing if they never return.

**Fix.** When a round finds a restart, silent voters count as restarted too. A reader without the archive asks the same of the starts since the last round.

**A regression.** An independent test of this fix, run by a model, restarted three voters in turn by the manual, and the log named a loss. The first was ready before any round had noted its start, and the second was then down.
`/readyz` now waits for that round, unless the archive is in trouble, and for 20 s at most.

**Cost.** A node is ready up to a few seconds later. With one voter of three down, a restart of another now names the time since the last round. `backup` does not fail for it.

**Tests.** `a_rolling_restart_names_no_loss`, `the_time_is_named_if_voters_come_back_on_images_in_two_groups` and `the_time_is_named_while_the_archive_is_still_out_of_reach`.
