# A smaller binary, and a shorter build

**Problem.** 0.2.0's binary had 230 MB and this version's had reached 255, and a clean release build took 7 minutes on 32 idle cores. The goal was to halve
both without slowing a benchmark. By `nm`, a fifth of the code was `sqlparser`'s visitor, compiled anew for each closure that walks a statement, and most of
the rest was DataFusion's and Arrow's generic code, repeated in each crate that uses it.

| Change, each on top of the last | MB | Kept |
|---|---|---|
| None | 255 | |
| DataFusion without its Parquet source and compression formats, and its planners built for size, which makes them share generic code | 212 | Yes |
| No symbols | 161 | Yes |
| One visitor for all walks of a statement, less what the round's other work added | 154 | Yes |
| The linker folds identical functions | 148 | No. It needs a flag that only some linkers take |
| Also for size: the functions, aggregates and expressions, casts, Parquet, consensus and the PostgreSQL port | 129 | No |
| Also the operators, Arrow's kernels, the ledger and the node's own crate | 117 | No |

The last two are the way to half, and they slow SQL. These are CPU-seconds of `benchmarks.questions` at 20M events, in two alternating rounds on 8 cores:

| Binary | Grouped sums | Recounts and questions about all funds |
|---|---|---|
| 148 MB | 6.6, 6.4 | 16.9, 18.2 |
| 129 MB | 6.3, 7.0 | 20.8, 20.7 |
| 117 MB | 7.6, 8.4 | 24.4, 26.2 |

Backfill did not differ. So **half the size is missed**: it costs 40% more CPU on the heavy questions.

Building smaller crates for size gave 4% of the size and no time. Four code units for each crate in place of sixteen gave 6%, and took a tenth longer. I had
expected the planners' setting to shorten the build most, but the longest path runs through DataFusion's operators and aggregates, and then `query` and the node's crate, which
must all stay fast. The one visitor did more for that path: `pg` had taken nearly as long as `query`.

In the end a clean release build of both programs took 383 s on 32 cores, against 403 s for 0.2.0. So neither the size nor the time was halved.
