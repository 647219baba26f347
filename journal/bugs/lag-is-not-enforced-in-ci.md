# No test in CI held lag to its limits

**Found by** a model's reading of the project's record (K71).

**Cause.** The limits fail a run only with `--timed`, and real time on a busy machine cannot be held to them. The simulation has a virtual
clock, but asked only that a healed cluster arrive within a minute.

**Fix.** The simulation now measures lag, on eight seeds for each case. It must be within 1 s on a forking chain. It must be within 10 s when the tip's
owner is killed, restarted, paused or cut off, or is killed as a new overseer takes over. The worst is 0.06 s.

**A wrong guess.** I first struck the owner just before a checkpoint's publication. By then its blocks are stored, so that cost nothing. The fault now
comes at any moment. A checkpoint still leaves a new owner 30 blocks' time, which is 6 s here and a minute on the real chain.

**Left.** Raft, disks and HTTP are not simulated, so an election's time and the 20 s for a total restart are still enforced only by `--timed`.

**Cost.** About 25 s of CPU time in `cargo test`.

**Tests.** `w_is_within_1_s_of_the_settled_tip_of_a_forking_chain` and `w_is_within_10_s_of_the_settled_tip_while_the_tips_owner_fails`.
With the owner's silence tolerated twelve times as long, the second fails with a lag of 12.95 s.
