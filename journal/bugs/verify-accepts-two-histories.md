# `verify` accepted certificates of two histories

**Found by** a review of the known issues, by a model.

**How it showed.** Two files that gave one block different hashes were both accepted, unless `--one-log` was given.

**Cause.** Each file was checked alone.

**Fix.** [All hashes of the same blocks are compared](../conflicting-histories.md), and `prove dispute` exports what the cluster knows.

**Tests.** `files_of_two_histories_conflict_and_those_of_one_never_do`, `both_verifiers_find_the_same_conflicts`,
`a_dispute_of_checkpoints_outlives_a_restore`.
