# A quicker loop of edits and tests

**The problem.** After a full build, `cargo test -p query` built 130 libraries again, since Cargo chooses features by the packages that are asked for. Six test
programs took 281 s in turn and 62 s together. `.ci/run` took 27 minutes, with every stage in turn.

## One build of the libraries

| Option | Result |
|---|---|
| Always build the whole workspace, and filter by name | No new parts, but one edit then builds every test program |
| `cargo hakari` as it comes, with its crate as a dependency of all | It put tokio's `test-util` in the release, whose clock then has a test's checks. I saw it in the generated file, and did not measure it |
| The same crate as a dev-dependency only | Chosen. No library is built twice for `cargo test -p` or `cargo clippy -p --all-targets`, and a release is untouched |

The price is that a plain `cargo build` has other features than the tests. `cargo programs` asks for an empty example beside the binaries, which makes Cargo count dev-dependencies.

Our own crates are still the wait. An edit in `ledger` cost 2 to 4 minutes until the end-to-end tests could run, on a machine that eight other builds shared.
Incremental files took 4 GB for one full build.

## Side by side

| Option | Result |
|---|---|
| nextest | Not tried. It runs each test in a process, so the SQL, segment and evidence suites would make their shared chains again for each, and the end-to-end tests' semaphore would be lost. A fresh machine would have to install it |
| `./run-tests`: `cargo test` for each program, one for every six cores | Chosen. 292 s for everything on 32 cores, beside other stages. On two cores it is one at a time, as before |

Programs side by side made an old race likely: each harness drew a random port and counted up, so it could take the port of another's stopped node. A harness now
claims a hundred ports by listening on the first.

`.ci/run` installs, builds and lints at once, and then overlaps its tests. From an empty build folder it took 720 s, of which 322 were the build, while other tests ran beside it.

Running so much at once is a test of its own. At a load of 250, the first such run had six failures. One was a real loss in the query log, three were tests that
had not met a new rule, and two rested on timing.

A later run of the same code was twice as slow throughout, with the disk stalling, and two tests of the query log failed:
`rounds_on_every_node_at_once_drop_and_repeat_no_question` passed the 5 s that a write may take, and `an_entry_is_named_as_lost_for_good…` waited in vain for a mark
with three equal copies. Neither showed a lost entry. Both rest on syncs that a busy machine can delay. [A stage of CI](bugs/tests-never-met-a-slow-disk.md) now slows them on purpose. The comparisons with PostgreSQL now start
after the tests, so that less runs beside them.

## A share of the cores for each program

Two later runs failed at a load of over 100 on 32 cores. Each of the six programs started 32 tests, and each test a runtime of 32 threads. The simulation's seeds took 32 more.
The product's background threads have a niceness of 10 or 15, so beside all that they got a tenth or a thirtieth of a share. The longest program, the holdings model, started among the last.

| Option | Result |
|---|---|
| Pin each program to cores of its own | Not tried. The cores of a program that mostly waits would stand idle, and it needs Linux |
| Make the programs that only compute nicer | Not tried. It needs a list of them, and the SQL and holdings tests both compute and have deadlines |
| Give each program six test threads, six of tokio's and six of rayon's | Chosen. That is one test for each core, as under plain `cargo test` |

The longest programs now start first. The tests' folders are in memory where there is room, since one disk under hundreds of nodes stalled for longer than the query log waits. So `./run-tests` no longer meets a slow disk
by chance. The tests that slow a disk on purpose still do, and the scenarios, the checker and the power-loss tests still use a real one.

[The failures themselves](bugs/tests-on-a-starved-machine.md) were traced first, since less load would only have hidden them. One was [a bug in the product](bugs/returning-witnesses-name-a-loss.md).

## One queue

**The problem.** With the slow syncs, `.ci/run` had four waves that each waited for the last, and took 24 to 28 minutes. Within a wave, every stage assumed that it owned the
machine, and nine files sized a node's pools from the machine's cores.

| Option | Result |
|---|---|
| nextest | Not tried. Besides the reasons above, it builds everything before it runs anything, and scenarios, lints and the console would need a second queue |
| make's jobserver | Not tried. A job has one token, but ours keep from a twentieth of a core to six busy |
| A queue in Python, with a table of costs | Chosen. It reads Cargo's messages, and starts a program's tests once that is linked. `./run-tests` now needs Python |
| A smaller `ENTRIES_PER_SNAPSHOT` for the slowed test of a thousand writes | Not needed. That test takes 319 s and 14 CPU-s, and needs no DataFusion, so as a job of its own it waits during the build |
| Read-only end-to-end tests on one cluster | Not done. Most end-to-end tests take one to five seconds with their own. The long ones wait for the product's timeouts, at under a tenth of a core |
| Other profiles for the build | Not tried |

The tests of the `ledgerproof` crate share nothing, so each is a job. Other programs stay whole, since they share chains and mostly wait. Each job is given its tests' names and
must report that so many passed. The programs come from `cargo metadata`, so one that is never built fails the run. Compilers run at niceness 19, below a node's background threads.

These figures are from one run on eight cores of a busy machine, with nodes of two cores. Several jobs failed in it on changes that were then half made, and it was stopped before the
last three slowed scenarios had ended. The clean build was timed by itself, and clippy not at all.

| Jobs | Seconds, added up | CPU-seconds | The longest test |
|---|---|---|---|
| A clean build | 484 | 3,740 | `server`, 181 s, which all the end-to-end tests wait for |
| 13 scenarios | 1,190 | 1,980 | `restore`, 172 s |
| Eight of them with slow syncs | 1,380 | 1,820 | `members`, 293 s |
| End-to-end | 2,390 | 1,400 | `stored::`, whose seven take turns: 122 s, with four failing early |
| End-to-end with slow syncs, two at once | 468 | 547 | |
| The simulation, 2,000 seeds on three threads | 398 | 1,030 | |
| SQL; against PostgreSQL | 236; 237 | 809; 955 | Long values, 192 s |
| The holdings model | 307 | 459 | Three seeds in turn, 301 s |
| The checker's tests | 208 | 418 | |
| The ledger's cluster; with slow syncs | 189; 604 | 241; 336 | A thousand writes, 319 s |
| The store; with slow syncs | 148; 138 | 18; 22 | 61 s |
| The whole run, whose libraries were already built | 2,774 | 15,300 | |

**For 32 cores, by arithmetic.** A whole run is about 18,000 CPU-seconds, so nothing can take less than 560 s. The build is a chain of crates that takes about 300 s and leaves most cores free, and the simulation, the
model and the ledger's tests fit in there. The jobs that need the program or DataFusion claim about 13,000 core-seconds, which is 410 s. That makes about twelve minutes.

**Wrong guesses.** I expected DataFusion to be most of the build. All libraries together were 1,100 of 3,620 s, our own 1,250, and the test programs the rest. I also took scenarios for jobs that mostly
wait. Each keeps one or two cores busy, and together they cost more than the build.

**Not explained.** `no_route_makes_more_of_a_body…` failed once in that run, since its endless upload was never charged. It then passed twice with a node of two cores and twice with one.
Its probe and its upload together need more than the user may hold, so the probe may have caused the upload's refusal. That is read, and not shown.

### Whole runs

| Run | Cores | Seconds | CPU-seconds | Outcome |
|---|---|---|---|---|
| The first with all fixes of 0.6.0's bugs, on libraries that were built, on a busy machine | 17 | 1,409 | 18,500 | 21 jobs failed, and it was stopped during the last |
| bf0e0857, from a clean clone, on an idle machine | 32 | 934 | 23,500 | Passed. The build took 372 s and 5,350 CPU-s |
| b980ff45, likewise | 32 | 793 | | Passed |
| b980ff45, on a new machine | 32 | 779 | 19,200 | One test failed, for lack of a Python package |
| c9bd6f38, with the index by account, from a clean clone, beside a tester | 28 | 1,137 | 27,000 | Passed |

**Twelve minutes is missed.** The arithmetic took CPU-seconds from a machine that was half idle. With all 32 virtual cores busy, the same jobs take a fifth to a quarter more, and 23,500 alone fill 735 s. The load reached 88.
So the order of jobs has little left to give, and the CPU time must fall. The build, the end-to-end tests, the two SQL suites, the simulation and clippy are over half of it. Building DataFusion's hottest crates with
optimisation, and sharing clusters among read-only tests, have not been tried.

The first run's failures had these causes:

| Jobs | Cause |
|---|---|
| Twelve scenarios, and the checker's tests | [The checker knew neither `final` nor rights that wait](bugs/checker-knew-neither-final-nor-held-rights.md) |
| `stored::` | A fault of the product: [an aggregate's value was taken from its sort keys](five-rules-for-periods.md#wrong-guesses) |
| The query log's, with slow syncs | A fault of the product: [a newer copy gave way to an older one](query-log-copies.md#wrong-guesses) |
| A restore from rotten packs in a bucket | [It has a new refusal](bugs/passing-failure-passed-for-damage.md) |
| The note of a change whose client hangs up | The test saw the commit by the new user's being listed, which was the bug. It now reads `waiting_changes` |
| Negative balances, and two of the console's files | Three new or changed tests had a guessed index, a guessed W, and a selector that a new button also matched |
| Clippy | A loop with a constant condition |

`no_route_makes_more_of_a_body…` failed once in five runs on a starved machine: its upload was never seen to be charged. The guess is a race. Its probe holds 135 MiB, and if that is so when the upload's last lines arrive,
the upload is the one that is refused. 32 further runs, up to twenty at once, passed without showing that, and two more were cut off after 70 s. So the cause is not confirmed, and the test is unchanged.

**The test that failed only on a new machine** ran `python3` from `PATH`, where `.ci/run` had put its own environment first. But the queue is itself Python, started before that environment exists, and
pyenv's shim puts its own interpreter first for all children. The earlier runs had passed because their shell already had another environment with the packages. The test now names its interpreter.
A run shows nothing of a fresh machine unless its shell is fresh too.

**Two tests failed once, with ledgers that could not restart,** in a folder that held an earlier build. Both began ten seconds before Cargo linked the new `ledgerproof`, so the old binary wrote their data and the new one,
whose unreleased format differed, read it. The queue started a test as soon as its own program was linked. It now also waits for the crate's binaries. Each test passed three times afterwards.
