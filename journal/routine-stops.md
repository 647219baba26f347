# Routine stops and first starts

## The problem

SIGTERM ended a node at once. That lost no data, but it cut the node's running questions, and a load balancer learnt of it by failing. The tip then stood for 1.75 s.

## Stopping

[The steps](../docs/internals/stopping.md) fit into the 30 s that Kubernetes allows by default.

| Option | |
|---|---|
| Refuse new questions with 503 at once | A load balancer that has yet to probe passes those on to users |
| Take questions until none is running | Under load that moment never comes |
| **Take them for 5 s, then close each connection when it is idle** | Chosen. Even an idle node takes 5 s to stop |

The node gives up only the tip and the leadership early. Other leases may be what a running question waits for. It does not tell the ledger that it is down, since a closed port fails at once.
A question that runs for over 25 s is still cut.

## Empty volumes

Three new nodes without the folders from `init` said that the archive's record was "empty, damaged or cut short". They could found the cluster by themselves if `init` put its genesis in the archive.
But empty disks beside an archive that has gone back look just the same, and would then begin a second history. So they still wait, and now say which folder they lack. One founder's folder is enough.

## Alerts

Two alerts assumed a checkpoint every 128 s. On Ethereum, W moves every 13 to 20 minutes and can be over half an hour old. `WatermarkStill` now needs a later checkpoint to be known, and the allowed age is a metric
that comes from the table of chains. Those ages are estimates from each chain's documents. `deploy/alerts.test.yml` passes with `promtool` 2.42, which CI does not run.
