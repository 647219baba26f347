# An ABI that 0.2.0 dropped as known cannot be found after an upgrade (no fix is possible)

**Found by** a review of the documented limits, by a model. The misreading itself is in [the entry on binding](../abi-binding.md).

**How it shows.** 0.2.0 answered `abi add` with no tables if an earlier ABI had the same signature and indexed fields, whatever their
names. The earlier ABI read the second one's contract, under the wrong names, and still does after an upgrade.

**Why no fix is possible.** In that case 0.2.0 returned before it sent the ledger a command, and before it wrote the change to the
query log. Take two clusters with one chain and the first ABI, of which only one was also given the second. They store the same. In the
other the first ABI may be right for every contract, since an event has no names of fields. Any later version must answer both
alike, so it either misreads the one or refuses right answers of the other. To refuse would make every event of every ABI from 0.2.0
undecoded until each contract is bound, and a factory's pools cannot all be bound.

**What mends it.** An admin adds the second ABI again with `--contract`, as the upgrade steps of 0.3.0 say. Since 0.3.0 such an ABI is
refused unless it is bound, so no new case can arise.

**Test.** None can show the bug, since the two clusters are the same input. `a_bound_abi_reads_its_own_contracts_in_any_order_of_registration` shows the remedy.
