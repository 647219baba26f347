# One analyst's idle PostgreSQL connections ended a node

**Found by** an independent test of the clients under real memory limits, run by a model.

**How it showed.** Each of several hundred connections sent one parameter of 7.5 MiB, and then stayed open. The kernel ended the node.

**Cause.** A connection's buffer kept the size of its longest message, and nobody was charged for it. By reading, messages that were only half sent had the same effect.

**Fix.** A message of over 64 KiB is charged to its user from its first bytes until it has been answered, and its buffer goes with it. One that does not fit is read past without being kept, and gets `this node is busy`.

**Tests.** `a_long_message_is_charged_from_its_first_bytes_and_leaves_nothing_behind`, `a_long_message_that_does_not_fit_is_refused_unkept_and_the_next_is_read`.
