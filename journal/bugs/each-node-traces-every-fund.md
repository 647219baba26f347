# Each node read every fund's history after each start

**Found by.** Reading the fix of [a sum that hid a negative wallet](sum-hides-a-negative-wallet.md), before a run at 11 billion events. No release had this fault.

**How it showed.** A node's first question about a fund took time by the fund's history, though its sums were stored. A test that loses a fund's early files needed a question to warm the node first.

**Cause.** The blocks at which wallets cross zero were worked out by each node, and kept only in its memory.

**Fix.** The jobs [store the suspects](../suspects.md) beside the sums, and a question judges only those.

**Cost.** Jobs read some earlier blocks, and a fund with true negative balances pays for each question. The design has the details.

**Tests.** `a_nodes_first_question_about_a_sound_fund_reads_no_leg_that_its_stored_sums_have`, the others of `holdings/tests/model/overdrafts.rs`, and `the_sums_of_0_7_are_dropped_once_with_their_files_and_jobs`.
