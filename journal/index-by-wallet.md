# An index by wallet, or kept balances

## The problem

A wallet in no fund is read from the pages that the locator names, so it costs by its events: about 0.13 CPU-ms a page from memory, and 0.3 from
a disk. [Making a page cheaper](cost-of-a-wallet.md) stopped well short of the target, which is a quarter of 0.4.0's cost. An index that has the amounts
would read no page. But a copy may take 52 bytes an event, of which 50.6 were used, and backfill's CPU is the figure that matters most.

## What was built

`experiments/index-by-wallet` builds two such indexes from a simulated chain with 200M accounts and a million contracts, in runs of 15M events as the locator
does. One has every leg, sorted by wallet. The other has each wallet's net change of each token in the run, for all wallets or only for those with several legs there.

They have only ERC-20 transfers, a 40-bit key and no read-back, and are neither copied nor merged. So every cost below is a lower bound. Each is from one run on a busy machine.

| 300M events | Bytes an event | ns an event | Of the legs of wallets with 20 to 300 transfers, it has: at 30M events | At 300M |
|---|---|---|---|---|
| Every leg | 11.05 | 87 | All | All |
| Every balance | 4.55 | 68 | All | All |
| Balances from 4 legs in a run | 0.62 | 56 | All | 66% |
| From 16 | 0.28 | 55 | 80% | 5% |
| From 256 | 0.19 | 54 | None | None |

A look-up of every balance took 5 µs in 2 runs and 48 µs in 20, from memory and with its rows hashed. The same wallets' pages take about 10 ms.

## The choice

We kept the locator alone.

- Every leg, or every balance, breaks the limit on bytes. Neither replaces the locator's addresses, which SQL and the warnings still need.
- Balances from 4 legs fit, and would pass the benchmark at 30M events. But their share falls as history grows. At 100 billion events there are 6,600 such runs,
  and a wallet with 300 transfers seldom has two in one. So the benchmark would show a gain that the target's wallets would not get.
- Any of them adds at least 5% to backfill's CPU, mostly for sorting.
- A balance is right only at a run's end, and an answer also counts the undecoded and unexplained events that name the wallet. Those depend on the decoder's version, so each
  new ABI would need a recount for every wallet, as it does now for funds.

We had expected kept balances to cost several bytes even for busy wallets alone. They do not, since few wallets are busy. So they remain the right design
for wallets with many thousands of transfers, where they would gain a thousand times. Today such a wallet can be imported as a fund, which keeps its balances.
