# A false copy's fault is not named if another node gets the true copy

**Found by** the full CI, in one of two runs of the same code. It is open, no fix has been tried, and the test can fail again.

**How it showed.** `false_logs_stop_w_at_their_block_and_are_named_once_a_true_copy_comes` usually takes 8 s, and was still waiting after 140 s. W had reached its block, and all three false endpoints were reported. But the logs said what was false in only two of their copies.

**Cause.** Each node keeps the false copies that it has seen in its own memory (`ingest/src/source/suspects.rs`), and compares them when it verifies the true one. By their logs, n2 and n3 had seen the third endpoint's copy, and n1 got the true one without it. I do not know whether the new pacing has made this likelier.

**What is left to try.** A node that keeps a false copy can compare it with the stored block once that is certified.

**Test.** That test shows it by chance. It is unchanged.
