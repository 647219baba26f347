# Matching could not be stopped, and held up other users

**Found by.** An independent test of crashes, hangs and stalls, run by a model.

**How it showed.** One user sent 1.2 million transactions of three funds, none of which matched. Another's holdings of a large fund went from 0.2 s to 15 s. After a hang-up and a revocation, the node worked for 12 s more.

**Cause.** Each fund was matched in one piece, on the few threads that all large answers share. Those are meant for shards that take milliseconds. Nothing in the matching looked for a stop.
Signing a large certificate, checking a package's included files and valuing many breaks ran inside the request's own task, which could not be dropped meanwhile. And four large certificates took all the turns for signing.

**Fix.** `holdings::long_work` runs each such step on a thread of its own, nicer than those of large answers. When the request is dropped, the work unwinds from its next checkpoint. Reading or writing an amount is one, so a new
loop over rows is covered without anyone remembering it. Small certificates have their own turns.

| Rejected | Why |
|---|---|
| Looking for a stop between funds or tokens | One token of one fund took 51 s |
| Passing a flag and an error through every step | Serializers, sort keys and iterators have no place for either, and they are where a certificate's time goes |
| Leaving one shared thread free of matching | Two users' reconciliations would wait for each other instead |

**What failed at first.** With only this fix, the script still saw 9 CPU-seconds after its hang-up. In a debug build it hangs up while the file is still being read, and it passed once reading could be stopped too.
Hanging up later, during the matching and during the signing of 300,000 rows, left no work after a second.

**Cost.** A large reconciliation shares the cores equally with backfill, where it used to get three times as much.

**What is left.** One sort, or the JSON of one reply of balances, still runs to its end.

**Test.** `matching_gives_way_to_other_answers_and_stops_when_its_client_has_gone`, `matching_that_is_no_longer_wanted_stops_before_it_has_a_break` and `a_file_that_is_no_longer_wanted_is_neither_issued_nor_checked_to_its_end`.
