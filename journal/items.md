# Counting items without changing an earlier answer

The holdings index had ERC-721 and ERC-1155 postings, and no answer showed them. In a trial year-end, a fund's ERC-1155 position was only a warning.
Showing them changes answers, and we promise that a block and three versions always give the same one.

| Option | Against it |
|---|---|
| A rule for each contract, such as `erc1155` | Completeness would depend on the auditor already knowing every collection |
| A fourth version in every answer | Every pinned question lacks it, so its default would have to be "no items" for good |
| A flag on the question | The same, and two answers would name one bound |
| A property of the token list's version | An upgrade makes a version that nobody imported |

We chose the last. The token list already says how events become balances, and every answer, cursor and certificate already names its version.
The ledger keeps one number, the first version that counts items. That version's digest differs from the one before, so a pinned digest cannot mean both.

Our first upgrade step ran when the ledger's rules changed to the current ones. That missed folders of 0.1.0 and 0.2.0, which are converted straight to
the current rules. It also made a new cluster's members differ from a mirror, since they start from the oldest format too. The step now looks at the list itself.

## The key

An asset is a token and an optional ID. A made-up address for each item would have left every reader unchanged, but no auditor could look it up. Rows without an ID
have no `token_id` in JSON, so earlier answers keep their bytes. A certificate has the second format only if it needs it, for the same reason.

A user's rule wins over the default: no form of event is both an amount and an item. A contract that reports one move in two standards at first
[counted twice](bugs/a-move-in-two-standards.md).

## Summing up warnings

The index knows the block and contract of each unexplained event, and not its signature, so a summary has to read the events. At first we summed each fund's own list.
For 1,200 funds on 20 million events, that read the same pages again for each fund, and had not ended after a minute. Now all funds' places are merged by segment, and each page is read once.
Putting signatures in the index would avoid the reading, at the price of a new format and of larger rollups for a question that is asked a few times a year.
