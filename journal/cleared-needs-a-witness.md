# A break is cleared only on a witness

## The problem

Up to 0.7.0, `cleared` meant that a later run did not find the break, and that none of a list of exceptions applied. Five independent tests in a row each found a way that was not on the list,
and the tests of 0.7.0 found [five more](bugs/uncorrected-breaks-were-cleared.md). The state was also decided twice: when a run was saved, for the register, and when it was read, for a package.

## The design

`cleared` now needs something that the later run has shown. Everything else that disappears is `set_aside`, with a reason.

- **Balances** are always compared exactly before a policy classes the differences. So the witness is read from that full list, together with what was compared: the fund's sum, or each wallet.
- **Transactions** get a second comparison, `reconciliation/src/transactions/exact.rs`, which shares nothing with the matcher. It pairs one row with one movement, if they have the same asset, hash, wallet and amount,
  and lie on one side of the period's edge. It counts them and adds up no amounts. It runs only when a run is saved.
- **A row with no movement** is tied to no date. So its witness must cover the whole period in which it was found.
- **`Terms::fate_of` alone decides**, when the run is saved, and the entry stores the result with the run that had found the break. A package reads the stored result for its own basis, so a later release cannot change it.
  If a nightly run has found the break since the period's run did, the entry has one result for the register and one for the package.
- Only a change is stored, so a register with many cleared breaks does not grow with each night.

The two runs must be about the same thing: the same wallets of that fund, token list, decoder, zone and reading of the file.

## What was rejected, and wrong guesses

| Idea | Why not |
|---|---|
| Let only a run of the same basis clear | A nightly register would never clear anything |
| Require the same version of the fund list | Any other client's new wallet would set a corrected break aside. The fund's own wallets are compared instead |
| Treat the options of reading as only shown | `--ignore-columns direction` or `--zone +14:00` makes an uncorrected row agree exactly. Titles and sheets may differ in a new file, since they do not change what a row means |
| Clear a wallet's break whenever that wallet is equal | The amount can move to another wallet and fall under the threshold there, where no break shows it. So a difference that is set aside in the asset stops the clearing |
| Store the IDs of all breaks that agree, in each run | Each night would repeat every break that was ever cleared |
| Compare the sums of each hash's rows and movements, as the first version did | [Sums cancel](bugs/sums-stood-in-for-a-pairing.md). It had been meant to spare split rows, and the property test had no wallet that joins |
| Pair a wallet's joining with a row of its date and amount | That is a second, weaker rule, and such rules were how the list of exceptions began |
| Clear a `duplicate` by its hash | The hash is the original's. Emptying the copy's hash would clear it |

The first version of the property test expected every exact correction to clear. It showed that a row which is moved after the period is paired only if its movement lies within the window, since no other is read.
Reading further would change `until_block`, which certificates sign. That case stays `set_aside`, and the manual says so.

## Cost

An honest correction in a ledger with no hashes is `set_aside`, and so is one in rows that are rounded, split or netted. So is a break of a wallet's joining or leaving, and an invented row of an asset that has one in the period. What 0.7.0 called `cleared` is `set_aside` until a later run shows it. A saved run of transactions sorts its rows and movements once more, which was not measured.
