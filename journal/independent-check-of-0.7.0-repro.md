# The scripts of earlier faults, run before 0.7.0

**The promise.** Each of 279 independent scripts shows one fault of 0.3.0 to 0.6.0 on a real cluster, and must say `kept`, but for what the known issues list.
They had [last run](check-of-the-rules.md#the-scripts-of-earlier-faults) before the new index, the sums of funds and the ranking of copies.

**Method.** A tester who had written none of the code ran them on a release build of 8e9c52ce, with the patches in `patches/`. The 21 that test memory and load ran singly on four cores, and the others 11 to 24 at once on seven.
The three with an upgrade started from a debug build of 0.4.0.

| Verdict | At first | With new patches, and all that they need | With the fix |
|---|---|---|---|
| `kept` | 269 | 277 | 278 |
| `BUG` | 2 | 2 | 1 |
| `NOT RUN` | 8 | 0 | 0 |

No script showed a loss or a wrong answer of LedgerProof's, and no fixed fault had come back. For the last column, only the 23 scripts about endpoints and other chains ran again, on a debug build.

## Every script that was not kept

| Script | Verdict | Why | Now |
|---|---|---|---|
| `duckdb-orders-amounts-as-text` | BUG | [It has no fix](bugs/duckdb-orders-amounts-as-text.md) | The known issues list it |
| `unknown-rate-limit-starves-w` | BUG in three runs of four | The calls [stayed slow](bugs/unknown-rate-limit-starves-w.md#the-calls-stayed-slow-long-after-the-refusals) for 20 s after each burst | Fixed |
| `removal-strands-the-last-copies`, `whole-last-copies-are-deleted` | NOT RUN | They need stores that hold history once. Indexes now get a second copy before old events get their first | Patched with 14 MiB for 8, and 38 for 23. Both demand that the struck node has an only copy |
| `cut-off-node-silences-alerts` | NOT RUN | It could not read a series with a label | Patched |
| `first-process-ignores-sigterm` | NOT RUN | It waited 5 s, which is how long a node now serves after SIGTERM | Patched. It waits 10 s, and tries both signals |
| `restore-strands-an-upgrades-history`, `k101-half-undone-upgrade`, `restore-during-upgrade-drops-the-old-log` | NOT RUN | 0.4.0 was not yet built | Kept, unchanged |
| `logs-outside-the-root-are-left-out` | NOT RUN | The tester's copy lacked its recorded blocks | Kept, for both chains |

The first guess for the two scripts about stores was a quarter more room. That was too little, and so was half more. With 12 MiB on each of four stores, 24 MiB of history still had two files on no store.

## Scripts that could pass on a refusal

Many scripts count any refusal as `kept`. So 106 ran again with their refusals printed, which were read against the script's fault. One was refused for another cause:
a join in `sql-corners` computes with a block on an open table. Its patch gives it a limit and demands an answer, which is right.

The eight earlier patches that scripts still need apply exactly, and each ends on the cause that it names, or on an answer. Seven older ones are part of the scripts by now, and an eighth is of a script that is gone.
The recorded load's four still apply.

## Not tried

- The five new patches were not run on the releases that had their faults. Their controls say `kept`.
- Most scripts ran once, and without their controls. `last-whole-copy-is-evicted` and `gap-probed-by-one-worker`, which are races, ran four times. `slow-stores-are-asked-for-whole-pages` ran once.
- The recorded load, and the console's faults, which have steps and no scripts.
