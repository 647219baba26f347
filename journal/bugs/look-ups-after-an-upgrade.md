# Look-ups after an upgrade convert all of history

Found by an independent test, run by a model. It is open.

An upgrade from 0.4.0 drops the locator, so a look-up scans every segment until the locator is built again. A segment of the
old format is read whole and converted in memory before it can be scanned. Each choice is cheap alone. Together they make
one look-up convert all of history, and the cache of converted files holds only 256 MiB. Nothing limits how many conversions
run at once, and no memory budget counts them.

These figures are for 24M events on three nodes that shared eight cores of an overloaded machine, with one run each.

| | Finding a transaction | A node's peak memory |
|---|---|---|
| 0.4.0 | 14 to 63 ms | 0.6 GB |
| Upgraded, with no question for 25 s | | 2.1 GB |
| Upgraded, with one client | 8.9 s, and as before after 24 s | 2.7 GB |
| Upgraded, with twelve questions at once | 15 to 21 s | 4.1 GB |

Six of those twelve asked for a wallet's holdings, and got `not_ready` after 5 s.

A limit of four conversions at once was tried, and left out. In a debug build, the twelve questions took nodes to 2.3 to 3.2 GB
with it, and 3.1 to 3.5 GB without. Neither build found a transaction within 60 s. That limit covered only the conversion, and not
the files that wait for it or that scans still hold. A permit cannot simply cover the read too: a scan whose client has stopped
reading is not polled, so it would keep its permit and stall the others.

A real fix would let the old locator serve until the new one covers its blocks, and convert only the located pages.

The test is `known_issue_any_number_of_released_files_are_read_whole_at_once`.
