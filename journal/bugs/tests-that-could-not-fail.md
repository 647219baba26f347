# Tests that could pass with their fault present

**Found by** a review of 0.5.0's code, and a later review of changed tests, each by a model.

| Kind | Cause | Now |
|---|---|---|
| Eleven tests of the store and the ledger slept, and then asserted that nothing had happened | On a busy machine the loop in question may not have run at all | A store counts its loops' rounds, and the tests wait for two whole ones after the same sleep. The ledger's test waits until the leader has listed other nodes as down, which it does in the same round |
| The test of a token that rebases had no such token | Corvid has none, so it replayed an ordinary certificate | On anvil, a token moves a balance with no event. Holdings give 700, and the contract 705 |
| Known issues used `should_panic` | Some expected words also came from a timeout | They assert today's behaviour |
| A member that rests had only to fail one read | Any timeout passed | It must halt as taken over, and answer nothing before |
| Matching counted as stopped after a second with no CPU time | A starved thread gets none either | Its threads must also be asleep |
| An entry of the record had to overtake a crowd of reads | The reads ran on other threads, so a pause of its own could fail it | They share one thread |

**Rejected.** Virtual time for the store's tests, which have real sockets and threads. Waiting until a marker file is collected, since one test holds back the reader floor, which holds the marker too.

**Cost.** One counter for each loop of a store, which only tests read.

## Fixes that had no test

| Fix or fault | Test |
|---|---|
| [An only voter never resigns](starved-start-founds-again.md) | `an_only_voter_does_not_resign_while_an_entry_is_slow_to_apply`. Without the fix, its term rose from 1 to 5 |
| [Readiness with a stranded file](unready-for-a-stranded-file.md) had never run on real stores | `new_disks_get_ready_though_the_only_copy_of_a_file_is_on_a_store_that_stays_down` |
| No short scenario lost its archive during a restart, since a lane that demands service first waits until the nodes are ready | `scenarios/short/archive-at-start.toml`, and `a_cold_start_loses_nothing_wherever_the_archive_goes_away_in_it`, which fails if a founder gives up at an error of the archive |

None showed a new fault. With the Python checker, that scenario passed but took 224 s, since its cluster is seldom up. So the harness alone judges it, and the ledger's test judges acknowledged changes.

**Still open.** [Ten adapted scripts](../earlier-faults-again.md) have not been reviewed, or run on the release that had their faults.
