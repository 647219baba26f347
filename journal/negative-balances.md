# Which negative balances are marked

## The problem

A balance below zero was [certified with no warning](bugs/negative-balance-is-not-marked.md). The rule looks like one line, but four cases need a decision.

## A fund that has the zero address

Mints leave the zero address at minus the supply, so such a fund's sums are rightly negative.

| Option | Why not, or why |
|---|---|
| Judge the sum without the zero address's share | It needs the balances of the chain's busiest address for each answer, and a verifier could not check the mark offline |
| Mark anyway | Every token with a mint would be a false alarm |
| **Judge no sum while the fund owns it** | It follows from the certificate's own list of wallets. By wallet, the others are still judged |

Ownership is taken at the block of each figure, so a fund that once had the address is judged after it has left.

## A wallet that a fund's sum hides

The index has a fund's sums and not its wallets'. Looking up each wallet would make a fund's holdings cost as much as `--by-wallet`, which reads each
wallet's events. So the mark is given where wallets' balances are known already: by wallet, and in a statement's `joined` and `left`, which are sums of
wallets' whole balances. [A later change](wallets-below-zero.md) gave it to the fund's sum too.

## Movements

The first idea was to mark every negative running balance. But a contract may emit a transaction's events in any order, so a dip inside one proves nothing.
A row is marked only if its asset is still negative at the transaction's end. A page that ends inside a transaction looks on to its end, so the marks do not depend on `limit`.

## Certificates

| Option | For | Against |
|---|---|---|
| Verifiers find them from the amounts, and the file does not change | The same question gives the same bytes as before | A reconciliation whose books agree has no row to judge. An earlier verifier accepts the file in silence |
| **Mark and count them in a fourth format, and also find them from the amounts** | The file says what the answer said. An earlier verifier refuses it | Readers need the new verifier |

Only a file that has a negative balance gets the new format. Both verifiers reject a mark that does not follow from the amounts.

## Not done

A look-alike `Transfer` could be caught by its amount looking like an address. That is a guess, and the payer's negative balance already shows the fault.
