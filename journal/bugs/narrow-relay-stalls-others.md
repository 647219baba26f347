# A mirror on a narrow link is made a relay, and holds up sound nodes

**Found by** an independent test of the mirrors on narrow links, run by a model. It is open.

**How it shows.** With one query node at 800 kbit/s, ordinary imports made three or four of eight sound nodes refuse questions for about 5 s each time. Nodes that started just after one at 2 Mbit/s answered nothing for 47 s or more, as on 0.7.0.

**Cause, by reading.** `Relays::place` offers every mirror as a parent, whatever its speed. Each piece that trickles in renews the child's patience, and a mirror that has a ticket looks for no other feeder. [The model of the tickets](../relay-tickets.md) shows that no ring waits, and knows nothing of speed.
