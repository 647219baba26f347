# Comparing books wallet by wallet

**Problem.** [Books agreed although their assets were in other wallets](bugs/assets-in-the-wrong-wallet-agreed.md). The holdings index has only funds' sums.

## Where a wallet's balances come from

| Option | Outcome |
|---|---|
| Look up each wallet that the fund owns, 16 to a read | Chosen. It uses the code of any wallet's holdings, and needs no new file |
| Look up only the wallets that the books name | Rejected. An omitted wallet is half of the fault |
| Sum the fund's movements by party | Rejected. They do not split what several wallets bring as they join at one block |
| One read for all the wallets | Not built. Each wallet is planned for the pages of all, so the plan grows with the square of their number |
| An index by account | It would make this cheap, but is a new kind of file. `wallet_sheets.rs` is the one place that would change |

A fund of 2,000 wallets on a chain of 200,000 events took 2.0 s at first, and then 1.15 and 1.08 s. Its sums took 0.10 and 0.06 s. That was a debug build of three nodes, on four cores of a busy machine, timed through the
command line. No large chain was timed, and no other size of batch. The limit of 50,000 wallets is an estimate from those figures.

## Transactions

| Option | Outcome |
|---|---|
| Match each wallet by itself | Chosen. The matcher is unchanged, and only its accounts get a longer key. A wrong wallet shows as a wrong fund or token does |
| Match the fund, and then compare each pair's wallets | Rejected. With no hashes, equal amounts pair in any order, which gives false breaks. An omitted transfer between two wallets would also pass, and leaves both balances wrong |

## Rows with no wallet

Among balances such a row is compared with the fund's sum of its token, and is counted in a warning. A token cannot have both kinds of row, so nothing is compared twice. Among transactions no such rule exists,
since a row with no wallet could take any wallet's movement. So that file is refused.

Deciding by token alone would have saved the certificate its list of funds. But a token that the books omit would then have one break with no wallet, and two wallets with +5 and -5 of it would have none.

## Rounding

Each wallet's balance is rounded by itself, so no wallet's slack covers another's error. A wallet's dust needs no row, as a fund's does not. All such differences still count together against the threshold.
