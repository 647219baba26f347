# An independent check of 0.7.0: the auditor's features

A model that had written none of the code read it, and then tried the unchanged programs of 8e9c52ce on a demo of three nodes with planted transfers. Its expected figures came from those transfers.
Each find showed at least twice, and not without its trigger. The same model made the fixes, so they have had no independent test.

## The promises

- A package shows no break as cleared, approved or absent while the books still differ, and no explanation on another break or period.
- A window's frame has the rows that SQL defines, or is refused.
- A negative balance is marked in every answer and certificate, and by both verifiers.
- Books that name wallets are compared by wallet.
- An answer that is called final never changes, every other says "so far", and a limit past W is refused.
- The value compared stands beside the threshold, and a threshold above a tenth of it needs consent.
- An own table's total is not summed with its rows, and text with digits is not ordered on a guess.
- A loader that goes on after an export's `resume_after` skips no row.

## The finds

| Find | Outcome |
|---|---|
| Books with an empty `wallet` cell or no hashes cleared breaks. So did a row on another date under a new threshold | [Fixed](bugs/vaguer-books-clear-a-break.md) |
| A `wrong_period` row kept its approval on another date | [Fixed](bugs/redated-row-keeps-its-approval.md) |
| Neither verifier warned of a difference that a saved run had excluded | [Fixed](bugs/package-is-silent-on-what-it-lacks.md) |
| An own table's total was summed twice if a row of zeros followed it | [Fixed](bugs/row-of-zeros-hides-a-total.md) |
| Known: after a restore, a package had stale approvals and no warning, and IDs were used again | [Fixed](bugs/package-is-silent-on-what-it-lacks.md) |
| Known: "Saved … for the package of" named one of two periods | Fixed. It names all |
| Known: `--ignore-columns A,B` and `B,A` counted as two ways to read the books | Fixed. Options are compared decoded, and lists in any order |
| Known: a long CSV file lacked its warning, and the console's links made an answer final | [Fixed](bugs/marks-lost-in-a-file-and-a-link.md) |

All four tests of the register have found wrong packages, and most had one cause: `cleared` is the default, and each way to hide a break has to be listed. The opposite rule would clear a break
only on proof that its row was corrected. That needs the earlier books, which a run does not keep. Until then, a reader should take `cleared` to mean that the last run did not find it.

## What held

| Tried | Result |
|---|---|
| `ROWS`, `RANGE` and `GROUPS` with every pair of nine ends, in both directions, over ties and NULLs. Pairs of eight intervals over times | All 526 that were answered equal the frames' definition. Our first oracle was wrong: an offset from NULL gives its peers |
| 15 questions with a negative balance, in three formats. Nine certificates and packages, through both verifiers and a replay. SQL over HTTP and psql | Each warned, but for a list of movements with no rows |
| Six books by wallet, each with a byte-order mark, with semicolons and decimal commas, in UTF-16 and with padding. Five files of transactions by wallet | Right verdicts, and the certificates verified |
| Ten sets of prices and thresholds, with one at exactly a tenth, and with an excluded row that would inflate the value | Refused or shown, as the manual says |
| 20 other tables with totals, one of them a workbook with a formula that LibreOffice saved | Refused, or summed without the total |
| 31 ways to order text with digits, and 11 spellings of times | None was ordered as text |
| 40 queries that seem to close a table, with and without `--so-far`, asked again 100 blocks later | The 8 answers that were called final had not changed |
| 21 spellings of a limit past W | All were refused |
| 13 questions under three bounds, in three formats | `final` and "so far" were right |
| 18 ways to end an export | No row through `resume_after` was missing |

## Left as it is

| Known issue | Why |
|---|---|
| A fund's sum can hide one wallet's negative balance | [The stored sums are the fund's](negative-balances.md#a-wallet-that-a-funds-sum-hides). Each answer would have to read every wallet, and a certificate would need a new member that both verifiers and the replay check. A fix exists, but it is not small |
| Among over 8 rows with no hash, of one date and sign, their order matters | A wider search [finds sums by chance](register-of-breaks.md#split-rows). Today's error is a false break, and that one would be a false agreement |
| A subtotal under another label, and a scale in unusual words | Only more guesses could find them |
| The other wrong answers that nothing can notice | We found no flaw in [the arguments](what-no-check-can-tell.md) that the input is that of a correct case |
| The query log's three gaps, and the access token under another provider | They need changes to how copies or sign-outs are recorded. None was tried |

## Not tried

Faults of nodes under the register, sign-in through a provider, limited analysts, Ethereum, workbooks that Excel itself saved, and BI tools. An operator's choice in a conflict was tried only on the ledger's state machine.
