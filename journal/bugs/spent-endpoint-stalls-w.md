# A spent endpoint stalled W although another was sound

**Found by** an independent test of limited endpoints, run by a model on [the new pacing](../pacing-an-endpoint.md).

**How it showed.** One of two endpoints refused everything with 429 but `eth_chainId`, as a gateway does when a quota is spent. W was up to 26 s late, and the tip 227 blocks behind. Before the new pacing they were 1 s and 54 blocks.

**Cause.** The endpoint was admitted again on `eth_chainId` alone, and rounds then asked it in turn. Each such request waited 10 s, and each free answer began those 10 s anew.

**Fix.** An answer to `eth_chainId` no longer counts as an answer under a limit. An endpoint that refuses blocks or headers after 5 s or more *owes* the first of them. Rounds ask it after the others, and a probe beside them asks for what it owes.
Passing it over for a fixed time was rejected: each expiry would stall a round again, and a quota that is back would go unused until then.

**Cost.** An endpoint that comes back serves one block twice.

**What remains.** Each node still waits once, for 10 s, or 20 s if only receipts are refused. If the block that is owed has no transactions, an endpoint that refuses only receipts passes the probe too soon.
A round that the sound endpoint cannot satisfy, as at a fork or a gap, still waits for the other (`known_issue_each_caller_waits_anew_for_an_endpoint_that_has_long_refused_everything`).
Giving up at once was not tried, since it might list gaps while a quota is only spent for a minute. The script is kept on a debug build.

**Tests.** `a_spent_endpoint_holds_up_the_tip_only_once_and_is_used_again_when_its_quota_is_back` and `answers_that_a_spent_endpoint_gives_for_free_keep_no_caller_waiting`.
