# A rewritten segment's index could use contract IDs that the ledger had lost

Suspected by the author of [the contract dictionary](../contract-dictionary.md), and confirmed by an independent test, run by a model.

Upkeep seals and indexes a segment before it takes its lease. Under the lease it checked that the ledger still had the events file's
dictionary. The index is made from another view, whose dictionary may be longer. If the ledger went back to a point between the two, the check
passed, and the index was committed with a dictionary that no longer existed.

That cannot give a wrong balance. An index file names its dictionary by length and hash, and every reader compares both before it looks up an ID.
The file could not be read, though, so questions about holdings that needed it would have failed until it was made again.

The check now covers the dictionaries of both files (`Packed::is_readable_in`). Rollups, patches, backfill and the tip take their views under their leases.

Test: `an_index_uses_no_lost_id_though_its_segment_has_a_shorter_dictionary`.
