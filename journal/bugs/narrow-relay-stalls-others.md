# A mirror on a narrow link was made a relay, and held up sound nodes

**Found by** an independent test of the mirrors on narrow links, run by a model.

**How it showed.** With one query node at 800 kbit/s, ordinary imports made three or four of eight sound nodes refuse questions for about 5 s each time. Nodes that started just after one at 2 Mbit/s answered nothing for 47 s or more, as on 0.7.0.

**Cause.** `Relays::place` offers every mirror as a parent, whatever its speed. Each piece that trickled in renewed the child's patience, and a child of requests waited until its parent had applied them all. [The model of the tickets](../relay-tickets.md) knows nothing of speed.

**Fix.** [A large message must keep pace](../mirrors-go-by-progress.md), or the mirror goes back to its member. In the same two runs no sound node then refused a question, and those that started late answered from their second second.

**Cost.** The children of a slow relay still lose 0.7 s.

**Test.** `a_mirror_leaves_a_relay_that_trickles`, and `scenarios/short/crowd.toml`.
