# Which chains are taken

## The problem

0.6.0 took any chain ID, and assumed that every log is under the receipts root. [On Polygon and HyperEVM that is false](bugs/bridged-deposits-are-left-out.md).
Their headers, types and roots are all in order, so nothing that an endpoint serves can be checked to show it. Whether a chain's roots are complete is a fact about its
protocol, and has to be known.

## Options

| Option | |
|---|---|
| Notice a log outside the root | HyperEVM's official node never serves one. A node that does looks like a liar, and that is how it was treated |
| Refuse only the chains that are known to be wrong | The next such chain passes silently |
| Refuse all but the known | Private networks and development nodes with their own ID could not be used |
| **A table, and the operator's word for the rest** | Chosen. The word never covers a known flaw |

## Where the warning comes from

Storing the operator's consent in the ledger and in certificates would have needed two new formats, and would have left old clusters and old certificates with no warning. Both
already have the chain's ID under a signature, so the warning is derived from that. An old certificate of Polygon is therefore warned of, and one of an unknown chain loses its
warning once a later version knows that chain. The cost is that the Python verifier has a second copy of the table, which a test compares row by row.

The table is for Ethereum's format only. Corvid's commits to every event, whatever ID a profile gives it. 7447 is listed, since the simulator also serves its chain in Ethereum's format.

A chain is checked when a cluster or a signer's key is made. A signer that has its key, a resumed demo and `restore` go on, or an upgrade would stop a cluster with no way on.

## The native coin

Each row names the address that logs the coin. A replay cannot take it from the table alone: a certificate of 0.6.0 has `omits_ether_logs` and still counts Polygon's `0x…1010`, and must
replay as it was made. So a certificate names the address in `coin_logs` where it is not Ethereum's, and both verifiers refuse any other than the table's. Otherwise an issuer could hide a token.

## Types of receipt

0x7e has one meaning on OP Stack chains and another on Scroll. The parser reads it [for Base](base-and-bnb.md), so each row lists its types, and an unknown chain still stops at it.
