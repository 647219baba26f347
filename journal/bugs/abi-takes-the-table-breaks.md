# An ABI took the table `breaks`

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** After an event named `Breaks` was registered, a count of breaks was a certified 0.

**Cause.** The decoder had its own list of reserved names. `breaks` was left out of it on purpose, since to add a name would rename the table of an ABI that was already stored. That spared new ABIs too.

**Fix.** SQL finds its other tables only through one list, `OtherTable`. An ABI that would take a name from it is stored with the list as it is that day, and is decoded with those names reserved.
So stored ABIs keep their tables, a later built-in table needs nothing more, and an ABI with no clash keeps its digest.

**Cost.** A cluster that already has such an event still reads it as `breaks`.

**Test.** `a_new_event_takes_the_name_of_no_built_in_table_and_a_stored_one_keeps_its_own`.
