# One list of what must be kept

In 0.7.0, six places each had their own idea of what a restore needs. Independent tests lost acknowledged data through three of them, by following the manual.

| Place | It left out |
|---|---|
| `status` and its `--check` | The registers and the record. `--check` left out blocks too. |
| The alerts | All but blocks |
| `/readyz` | The registers |
| `check` | The stores' copies of the query log |
| `backup` | All but the newest of the query log |
| `restore` | The query log, and the backup's own copy of the registers |

## The decision

`ledger::keeping::Kind` names the record, the blocks, the registers and the query log. Each of those places goes through all kinds, and whatever differs by kind is a `match` with no catch-all. The ledger answers what it knows.
The server adds what only nodes know, which is the state of the query log's copies.

That alone would not have helped with [the empty archive](bugs/empty-archive-called-whole.md), where every list was satisfied and the ledger was wrong. So good news also needs a look.
We look for the newest object of each kind. An archive that is new, put back, copied too early or short of a whole folder lacks just those.

## What we decided against

- **Having `set-archive` wait for the cluster.** It has no token, and it is only one of the ways in which an archive changes.
- **Remembering a look for some seconds.** The fault was a window of some seconds.
- **Looking at every scrape of the metrics.** Alerts wait for minutes, and the background readings tell the ledger sooner. It would have added most of an idle cluster's bill again.
- **Calling the archive not whole while any change waits for the record.** That would have covered the unrecorded end of a repair with no new field. But `--check` would then fail at random on a busy cluster, for changes that nobody had been promised.
- **Starting the record anew when only the query log is short.** W waits during that. A node whose spool cannot note a newer round would stop W again at each `status`.

Our first version also let a look that timed out fail `check` and `backup`. Those have just read everything, so a bucket that is only far away would have failed every check.
At 1.6 s a request, `backup` fails all the same, since it gives a round of the query log only ten seconds. We left that as it is.

## What it leaves

A look cannot see that an older object has rotted. `check`, `backup` and `restore` read everything, and the background readings get there within minutes for the record and within a week for the rest.
The query log's last minute is only in the spools, as before.
