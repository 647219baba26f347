# Base and BNB Chain

## The problem

Base stopped at its first deposit. And provisional answers stopped 192 blocks above the last settled one, while Base makes five blocks a second and is final some 9,000 blocks later.

## Deposits

`op-alloy-consensus` was not used. The reader goes from JSON to RLP in one pass and builds no transactions, so the library would have replaced about 20 lines. It also encodes
a nonce whenever there is one, which is wrong before Canyon.

| How to tell Regolith's receipt from Canyon's | |
|---|---|
| A table of forks' times | It needs a row for each network, and fails on a development node |
| Try both roots | It hashes every block's receipts twice |
| The header's withdrawals root alone | The first guess. anvil 1.7.1 hashes by Canyon's rule even with `--hardfork bedrock`, under a header that has none |
| **The served version, or else the header** | Chosen. A wrong choice can only fail the root |

Types were checked against the chain after parsing. That no longer sufficed: Scroll's 0x7e has other fields, so it would have been reported as a false transaction. The reader now notes each
type before it encodes, and the chain's row is asked first.

BNB Chain needed only a row, and one correction. Its first 4,370,000 blocks have a header from before London, so false receipts there were blamed on a missing `root` from before Byzantium.

No recorded block of Base since Canyon, or of BNB Chain since London, was at hand. Those forms rest on the specifications and on anvil. Base has announced a type of transaction of its own, at which W would stop and name it.

## Slow finality

Raising the limit alone would have broken four things that leaned on it.

| What | Now |
|---|---|
| A step asked for every absent block, and made-up blocks could each be a gap | The 192 blocks slide: they count from the first absent one |
| Any fork or failed call had all headers read again | They are kept, and a fork goes back in growing steps |
| A branch that was half read looked short, so a stale fork could unseat the stored one | It counts as long as the stored one until it is read |
| Each block was a segment, in the ledger and in each provisional answer | Windows that are 192 blocks deep are merged |

One run of a debug build against anvil, with three nodes on a busy machine, finality 9,000 blocks behind, and at most one event in a block:

| | Time to reach the head | Segments | A node's memory |
|---|---|---|---|
| A new cluster, 9,200 blocks | 5.1 s | 144 | 131 to 140 MiB |
| 400 more, at five a second | It kept up | 332 | 138 to 158 MiB |
| 1,900 more at once | 0.1 s after the last was mined | 185 | 146 to 174 MiB |
| The owner is stopped | 2.2 s | 179 | |

A wallet's provisional holdings took 4 to 19 ms throughout. Base's real load was not measured. No index covers unsettled blocks, so beyond about 690,000 such events
a provisional answer scans the older ones. A new owner also costs each endpoint a call for every unsettled block.

## Naming the chain

Answers, files and certificates had the chain's ID already. A single series with the chain as its label would have left the text of the other metrics alone. But then every alert
needs a join to tell two clusters apart, so each series has the label.
