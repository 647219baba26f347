# An owner of the tip on a narrow link holds W for up to 20 seconds

**Found by** the matrix of sick nodes, written and run by a model that had none of the fixes' code. It is open, and no fix has been tried.

**How it shows.** The tip's owner received 256 kbit/s. The worst lag was 15 to 20 s in five runs, and about 5 s in three. With one node failing it should be 10 s at most.

**Cause, by reading.** W waits only 2 s for a slow owner that has committed since the checkpoint. One that is too slow even for that has 20 s, since a slow source would otherwise send the tip round all workers.

**To repeat it,** give `scenarios/sick/narrow-link.toml` only the target `tip_owner`, and run it with `--timed`.

**Test.** `known_issue_an_owner_that_fetches_too_slowly_to_commit_keeps_the_tip_for_over_ten_seconds`
