# A few seconds of outdated names stopped the ledger

**Found by** an independent test of the operator's tools, run by a model. It is in 0.3.0 too.

**How it showed.** Three members restarted on each other's IP addresses while the name server lagged. They had no leader until all
were restarted again, although every name was soon right.

**Cause.** The ledger's calls went to a bare address, so the wrong member gave an ordinary reply and the connection was kept. Retries
kept it from ever being idle, and so the name was not looked up again. We had thought a bare address safe wherever the reply says who
gave it. It gives no wrong answer, but it never reaches the right node either.

**Fix.** Raft's messages, announcements, questions, heartbeats and feeds name their node, as all other calls did. Another node refuses
them, and the caller drops that connection.

**Cost.** An entry of a node's `ledger` setting is of use only if its name is right as well as its address.

**Test.** `members_whose_names_led_to_each_other_for_a_while_find_each_other`. The nodes of all the ledger's cluster tests now refuse
calls that name another.
