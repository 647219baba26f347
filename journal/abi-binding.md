# Which ABI reads a contract's events

**Problem.** A signature has neither the fields' names nor which are indexed. Two pools declared `Exited` alike, with `paid` in
different places. The second ABI was dropped as known, and its contract's supply of 90,000 was certified as `paid`.

| Option | Why not |
|---|---|
| A table for each, and both take every event | Each table has the other's values |
| The first takes them, as before, and a bound ABI gets the rest | The order of registration decides what is true |
| The later binding wins | The same, and a typing error silently moves rows |
| Every ABI must be bound | Factories make pools all day, and one ABI is right for all of them |

**Chosen.** A bound ABI comes before an unbound one, and an equal claim is refused. Scopes are drawn after all ABIs are read, so order
cannot matter. The cost is a promise: a later version may now take rows from a table, so a query of an earlier version can use a later
one's stored outcomes only for the built-in tables. Those stay first for every contract, because balances must not depend on ABIs. So a
`Transfer` that indexes its amount in place of its recipient is still read as ERC-20's if its bytes fit.

The refusal cannot be an error of the decoder itself, as I first had it. The ledger does not parse ABIs, so two admins can each pass
the check, and every node would then fail to build the newest decoder for good. Such events are `ambiguous_abi` instead.

That also serves for what 0.2.0 stored. Its versions keep their meaning, since their outcomes are on disk and audited. A node that finds
a clash among them registers one of the two again, which starts a version with scopes. An ABI that 0.2.0 dropped as known left no
trace, so nothing can find those.
