# Copies from every node swamped one slow store

**Found by** [the fourth run at 11 billion events](../where-the-time-goes.md#the-fourth-run).

**How it showed.** A machine that had lost most of its CPU was the emptiest store. Up to 88 nodes sent it 100 MB/s of copies, while [everybody waited for its jobs](slow-node-keeps-its-sums.md).

**Cause.** Only senders kept a pace. A receiver could refuse an upload, but then still took all of its bytes over the link.

**Fix.** A sender first asks for a turn. The receiver gives those for a third of the pace at which it has lately taken uploads, after those under way, and for at most 3 s ahead.
Repairs of files that are short of copies need no turn, since few nodes can send them and they must not wait. It was not repeated with many nodes.

**Cost.** One small call for each upload. A new store fills more slowly in a large cluster.

**Tests.** `copies_that_can_wait_go_to_a_store_only_when_it_has_time_for_them` and `however_many_ask_a_slow_store_gives_turns_for_a_third_of_its_pace`.
