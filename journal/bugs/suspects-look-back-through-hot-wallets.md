# The search for wallets below zero never let a large cluster fall idle

**Found by** [the fourth run at 11 billion events](../where-the-time-goes.md#the-fourth-run). No release had it.

**How it showed.** Merges ended after 210 s, and the sums after 514. Each job of the tip took 24 s or more for 64 blocks, so five or six always ran.

**Cause.** A job looked back until each of its wallets' dips was covered. Some of a hot wallet's are covered only near block 0, so each of its jobs read most of its history from the same few stores. No local chain has so busy a wallet.

**Fix.** [A job leaves a very busy wallet's dips as suspects](../suspects.md). The sums then ended 68 s after the merges, and the cluster fell idle.

**Cost.** A question about such a fund reads that wallet for its own tokens. The whole holdings of the busiest funds took about twice as long, in the few that were asked.

**Test.** `a_job_does_not_look_back_through_a_very_busy_wallet_and_questions_still_judge_it`
