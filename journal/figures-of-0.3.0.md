# Figures of 0.3.0

These stood in the manual until they were two releases old. They have not been measured again. That version had no archive.

## Overload

`harness overload`, with three nodes on one core, offered ten times their capacity.

| Question | Right answers under the flood, as a share of the capacity |
|---|---|
| A wallet | 123 to 149%. The median refusal took 2 ms |
| A small fund | 84%, or 87% over 4,000 connections. Refusing takes the rest of the core |

## On 400 machines

395 had one core, and five ledger members had four. Their catalogue has 70,000
segments. **But the blocks are thin**, with 23M events in all, so the locator's runs are far below their real size.

| On 400 machines | |
|---|---|
| Every query node gave a fund's holdings after all lost power, from the nodes' start | 3.7 s, and all nodes were ready after 4.7 s |
| Lag, of two checkpoints | 0.03 s and 0.06 s |
| A fund's holdings at 300 a second | Median 18 ms, p99 78 ms |
| Different wallets, 100 a second | Median 40 ms, p99 149 ms |
| A change is committed; the status is read | 23 ms; 110 to 180 ms |
| A one-core node that only follows the tip | About 420 MiB, and 2 to 20% of its core |

## Against other systems

`benchmarks/peers/compare.py --cores 0-5 --source-cores 6-11` alternates the contenders on six cores of an idle machine, for three rounds.
[The comparison's page](../benchmarks/peers/README.md) says what each one does.

With `--events 15000000 --seed 270303`. ClickHouse only inserts from memory into one unverified copy, which favours it.
**LedgerProof is not twice as fast as it.**

| | Thousand rows a second | Thousand rows per CPU-second | Bytes a row |
|---|---|---|---|
| LedgerProof, three nodes | 4,345, 3,781, 4,184 | 1,149, 1,036, 1,143 | 59 |
| ClickHouse, with no index | 4,288, 7,532, 7,812 | 756, 1,341, 1,471 | 73 |
| ClickHouse, with indexes like the locator's | 2,868, 3,541, 3,347 | 501, 628, 598 | 115 |

With `--events 30000000 --seed 60602`. The indexers read JSON-RPC and LedgerProof a binary stream, which favours it. They verify nothing and
keep one copy, which favours them. Envio's row is of six rounds at 10M events on a busy machine.

| | Thousand rows a second | Thousand rows per CPU-second | Bytes a row |
|---|---|---|---|
| cryo 0.3.2, all logs | 877, 856, 868 | 164, 158, 161 | 68 |
| cryo, ERC-20 transfers | 666, 718, 704 | 124, 134, 132 | 98 |
| Envio 3.14.0 with PostgreSQL, transfers | 61 to 73 | 37 to 41 | 241 |
