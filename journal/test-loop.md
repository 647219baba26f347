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
