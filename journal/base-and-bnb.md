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

## An independent reading

A reader who had not written this code compared it with the chains' own sources: the OP Stack's specifications (a372bef1), op-geth (79e9d2447), Base's node (7f94f84563) and bsc (51bc0a115), all from November or December 2026.
The cluster and the replay share `ethereum-rpc`, so they were read as one. `verify.py` was read beside them. **No wrong answer was found, and no stall at a block that either chain has made.**

| Compared | Base, through Denim | BNB Chain, through Hooke | Here |
|---|---|---|---|
| Header | Ethereum's: 16 fields, 17 from Canyon, 20 from Ecotone, 21 from Isthmus. Later forks put other meanings into `withdrawalsRoot`, `blobGasUsed` and `extraData` | 15 fields, 16 from Hertz, 19 from Cancun, 20 from Bohr, 21 from Prague. The seal is part of `extraData`, and is hashed | Any count from 15 to 23 is tried against the hash, and none of those fields is interpreted. 19 is no count of Ethereum's, and works only for that reason |
| Served beside it | `timestampMs` | `milliTimestamp`, `totalDifficulty` | Known not to be hashed |
| Types | 0, 1, 2, 4 and 0x7e. The OP Stack's 0x7d is not in Base's node | 0 to 4 | The same |
| A deposit | Eight fields. `to`, `mint` and `isSystemTx` may be absent, and the last is a boolean in geth and a number in reth | | The same |
| Its receipt | The nonce and version are hashed only if there is a version | | The same. `verify.py` hashes receipts as they are, and reads only the fourth field |
| System transactions | Deposits: the L1 attributes, upgrades, and from Denim the block's milliseconds | Type 0, at the block's end | All are under both roots |
| State changed by a fork | No token's balance | Code, and the CAS20 registries' marks | No event is missed |
| Genesis, of the test networks too | No contract's storage has a balance. WETH has only its name, symbol and decimals | 13 accounts, and no storage | Every token balance begins with an event |
| The native coin | Has no logs | Has none before Amsterdam, which has no date | `0xff…fe` is left out. It is BNB Chain's account for fees, and has no code |
| Built-in tokens | B20, from Beryl | CAS20, from Jenner | Every move, a seizure too, logs a plain `Transfer`. Their own events count as unexplained |
| Finality | `finalized` follows Ethereum's | `finalized` follows the validators' votes | The signer asks for that tag |

Real data was then run through the reader under Base's row. OP Mainnet's block 154,497,277, whose deposits' nonces and versions are in the root, was sealed and read back, and `verify.py` got the same root.
A header of Base Sepolia with 21 fields, from Base's repository, gave its hash, and its state proof gave the served balance. No later block of BNB Chain was found whole, so that column rests on reading.

Four things that the manual did not say are now in it:

- A freshly synced OP Stack node can call an unsafe block finalized ([optimism 17631](https://github.com/ethereum-optimism/optimism/issues/17631)). Only the signer's quorum guards against that.
- Both chains have milliseconds that are not read, so a cut-off within a second takes the rest of that second.
- B20 and CAS20 assets have a multiplier for display, which neither `Transfer` nor `balanceOf` applies.
- Base's type 0x79 comes with Everest, which has no date. A transaction with its members is reported as an unknown type, and not as a lie.

One stall lies ahead on BNB Chain. Amsterdam will put a hash of the access list into its header, and today's bsc does not serve that field. Until it does, no reader could recompute such a header's hash.
