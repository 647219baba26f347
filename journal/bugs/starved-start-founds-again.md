# On a starved machine the ledger is founded again and again

**Found by** the tests, while their machine's host took about 40% of its CPU time. Five failed that had passed half an hour before, on the same code.

**How it showed.** `a_voter_that_missed_a_cold_start_joins_without_the_archive…` and `five_members_restart_one_by_one…` each waited 120 s for a member to join.

**The repeat.** We ran twelve copies of each on two cores, with `RUST_LOG=consensus=debug`. Either test should found two generations, and they founded up to ten. A new generation was
declared over within seconds, sometimes before it had elected a leader. Seven copies of the first test had not ended after 100 s. In the two that we read, the late voter had by then
missed several starts, and so needed the archive, which that test takes away. Every copy of the second passed, with all its writes.

**The cause.** A survey waited 0.5 s for each member, and not at all for one whose last call was still under way. Whoever was late counted as absent. Three members with empty logs
that heard each other, and not their founder, found that nobody could be elected, and left. Each that left took a vote with it.

**The fix.** A survey whose decision rests on someone's absence waits 3 to 20 s for a silent member. The rule was safe whoever is heard, so its model check is unchanged.
The 24 copies then founded two generations each and left none. Just before, they had founded two to six, and members had left 7 to 35 times.
It costs up to 2.5 s more for each survey's first meeting with a silent voter, if a quorum is lost too.

**Three more faults beside it.**

| Fault | Fix | Test |
|---|---|---|
| A founder looked like any waiting member for a second, so a latecomer with a better log founded again | It says that it is founding | `a_voter_with_a_better_log_that_comes_during_a_founding_founds_no_other` |
| A node that stopped before its new member had the seat stayed listed twice. That would explain the wait in `five_members_restart…`, whose run left no log. | The learner is removed after 15 s | `a_node_that_stops_before_its_new_member_has_the_seat_is_listed_once` |
| An only voter resigned while it applied a large entry, three or four times in each of 16 starved runs. Each term read the record's end again. | It never resigns | `an_only_voter_does_not_resign_while_an_entry_is_slow_to_apply` |

**Wrong guesses.** We suspected the probes of slow peers, the replacing of slow leaders, and the reads' thread. The figures after the fix were taken with all three unchanged.
Of 132 logged suspicions before it, 122 were of a leader that was gone, and none of a slow one.
