# Mirrors waited for each other in a ring

**Found by** the runs at 11 billion events (K246, K247, K288). An independent test of the ledger among many nodes, run by a model, found the cause.

**How it showed.** Workers that woke together from a pause of 20 s refused every question for minutes, and `status` called them healthy. A restarted leader never rejoined. One large import stopped nearly every query node for 7 s.

**Cause.** A mirror's place in the tree of relays said that it was bound for the member's newest revision, though its message took it only one batch on. So the place outlived the message, and the mirror was sent to its own child. All in the ring waited 8 s for each batch of 1,024 requests.

A member then could not join, since it told the leader its incarnation only once its own view had that. Meanwhile it registered again every 11 s, and three registrations count as a crash loop.

**Fix.** See [the design](../relay-tickets.md). A place now says which step its message makes, and tickets rule out a ring whatever the places say. A registration is one request, and heartbeats have its incarnation at once. A node whose view stays behind for ten seconds reports a problem.

**Tests.** `in_no_order_of_referrals_do_mirrors_wait_for_each_other`, `a_waiting_mirror_keeps_only_later_tickets_waiting_is_named_and_registers_once` and `a_view_is_behind_only_while_it_lacks_old_revisions`.
