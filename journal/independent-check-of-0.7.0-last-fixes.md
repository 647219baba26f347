# The check after the last fixes of 0.7.0

## The testers' scripts, again

They ran on a release build of c7da2ef2, from a fresh clone. Only the two fixes to the register below came after it.

| Scripts | Result |
|---|---|
| [Earlier faults](independent-check-of-0.7.0-repro.md) | 277 of 279 were kept. DuckDB's has no fix. `whole-last-copies-are-deleted` failed its set-up, since the node had no only copy, and was then kept three times |
| [The index by account](independent-check-of-0.7.0-index.md) | All ten scenarios were kept, with about 11,900 answers |
| [The recorded load](independent-check-of-0.7.0-load.md) | Both loads and all scripts were kept, and the 50 planted errors were caught |

On that build the README's demo, `certify` and `verify` worked. An install from a git URL, a local one, gave 0.7.0 at 39294818, and [the audit's scripts](independent-check-of-0.7.0-audit.md) were all kept on it.

The recorded load ran on that install too, and **one of its two runs raised an alarm.** A PostgreSQL statement got `57P01`, about 5 s after its node had been sent SIGTERM. That is [what a stopping node says](../docs/internals/stopping.md),
and the checker knows only `57P03` as a refusal. It was not changed or run again. Nothing else was raised in 39,586 requests.

## The fixes that only their authors had tried

A new tester, a model, read them and tried the register of breaks. **It was the fifth test in a row to get a break wrongly shown as cleared.** Each find showed twice, and not without its trigger.

| Find | Outcome |
|---|---|
| Rows with hashes came again as a daily total with none, or a row after the period lost its hash. The package said `cleared` | [Fixed](bugs/vaguer-books-clear-a-break.md) |
| Two funds' small differences reached the threshold together. One fund was saved alone, with its row on another date | Fixed likewise |
| Saving a closed period again cleared a break that a newer version of the fund had found at the same block. Both packages stayed right | A known issue. Comparing versions could change what a package shows, and there was no time to test that |
| By reading, a file that is attached again counts again against the room for attachments | A known issue |
| `certify` does not warn of a fund that was never compared, though the package's page names it | A known issue |

Packages stayed right when wallets, decimals, prices or cut-offs changed. Twenty requests, each sent nine times at once to three nodes, made twenty entries.
By reading, a worker that stands in for another can make no second commit. It did not try the limit on attachments, slow workers or faults.

**The cause of the whole kind remains.** A break that a run does not find is `cleared` unless one of a list of conditions holds, and each test has added to that list.
The complete rule would be the reverse: a break is cleared only when a run shows the row or the balance that now agrees. That needs the reconciliation to report its matches, and was not built.
