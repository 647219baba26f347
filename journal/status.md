# A status that claims only what it knows

Three reports had one shape: the absence of news was shown as good news.

## Lost segments

With every copy of a certified segment gone, `/v1/gaps` listed it and queries got 503, yet status said that everything
through W was here. Four places each decided what a loss is, and status asked none of them. They differed on one real point:
whether a copy on a node that is down counts. `ledger::Loss` now gives both grades, and callers choose only how long to wait.
Reports show either at once, since a question that needs the blocks fails in both cases. Upkeep waits 60 s for a node to return.

Keeping a set of lost files in the ledger would make this free, but adds stored state that can drift. Status already passes over
every file, and looks at segments only when some file is short of copies, so a healthy cluster pays nothing more.

## The lag

The lag was the distance from W to the newest checkpoint ever seen, which is 0 when nothing is seen. Each watcher now reports
whether some endpoint's newest checkpoint is the ledger's, and the lag is null unless one does. It is an enum in the node's
health, where status used to search the complaints for English words. Other nodes report only an outage, so 400 workers that
start add no ledger entries.

A source that is late by a constant amount, but ahead of W, cannot be told from the chain without a clock, and wall clocks may
be wrong by any amount here. So that is an alert on the age of block W, and no part of the status.

## False gaps beside a liar

A failure rests an endpoint for 25 ms or more, and a round ended when all endpoints with tries left were resting. Beside a liar,
which is always ready, each brief rest of the honest endpoint so made a gap. In the simulation, with an honest endpoint that
fails 4% of requests, all 12 seeds listed a block that it had, and a liar that spoiled every block got 37 to 41% of the requests.

| Option | Outcome |
|---|---|
| Wait for the rest to end | Up to 30 s for each gap while one endpoint is dead |
| End the rest early | An endpoint that names its chain and then stalls is back in every round, at 2 s each |
| Ask resting endpoints last, without admitting them | Chosen. No seed lists a gap, and the liar gets under 20% |
| Take a liar out of service | When all withhold one event, all would be out, and the tip would stop. It is asked last instead. |

An endpoint counts as tried after five failures in a row. My first version made those requests one after another, so with one
endpoint silent a withheld event was not named after 10 s. Counting the admission probes too still left 7 to 10 s in the
simulation. The requests now overlap, 25 to 400 ms apart, and cost one time-out of 2 s. That delay is the price: before, a silent
endpoint was not asked.
