# Reading files without guessing

**Partly reversed.** Titles, split numbers and formulas now follow [files that fail closed](files-that-fail-closed.md).

The reader of 0.2.0 refused a list of suspect headings and ignored all others. Each probe found another that mattered:
`Opened` and `Closed` made wallets owned for ever, and `as_of` was dropped. It also took `50000.00` as 50,000 base units,
to be kind to files that had been through floating point, and a certificate then signed the false break.

## Unknown columns

| Option | Why not, or why |
|---|---|
| A longer list of suspect headings | It had been lengthened once already, and knows one language |
| A list of harmless headings, such as `note` | A note can say "closed in March" |
| Judge by the values: refuse dates and numbers, ignore text | `side = short` and `status = closed` are text |
| A warning in the reply | Scripts do not read it, and a certificate is signed all the same |
| **Refuse any unknown column that holds a value, unless the user names it** | Chosen. The refusal spells out the option, so it costs one more try |

The refusal comes after the rows are read. It can then leave out empty columns and list all the others at once, and a
mistyped address is reported before a harmless column is. There is no switch to ignore everything: it would stay in a
script, and drop the column that next quarter's file adds.

## The unit

Requiring `--unit` always is the safest rule, but would break every program written for the released format. So the unit is
assumed in the two cases that the spelling settles, and refused otherwise. The first idea was that one true fraction proves
whole tokens. It does not: `2500000000` beside `17.25` is as likely to be two sources pasted together, and reading it as
tokens makes a false break of the first row. So every amount must have a decimal mark.

No spelling tells `2500` tokens from `2500` base units. The chain can: if the other unit would mend more breaks than there are
balances that agree, the answer is withheld. Switching units silently at that point was rejected, since books that are
wrong by exactly the decimals are a real finding. Refusing on any one such break was rejected too: one unscaled row among a
thousand right ones is a break, and should be shown as one. SQL compares nothing, so this check does not reach it.

## Totals

A total is known by its shape, a row that names no token, and not by the word in it. A row whose token was merely left out has
that shape too, and the sum can fit by chance: two equal amounts are enough. So a row that names a known fund or a wallet is
never a total.

## Split numbers

`50,000,000,000` under three spare headings is a well-formed row. It is refused by its look: up to three digits, then a
bare comma, then three more in an ignored column. A true `50,123` is refused with it, and quotation marks settle that.
`17,25` under one spare heading, in a row of exactly the header's width, is still read as 17: refusing it would refuse every
file with a column of integers after the amount.

## Passes

Whether `1.234` has a fraction, and what the unit is, depend on rows further down. Keeping each amount unscaled until the end
would have made every row larger, and lost the text that a refusal quotes. Instead the file is surveyed in a pass of its own
when the first such amount is met, and totals are checked in another. Plain books take one pass.

Books of 8 million lines and 1,200 funds, 583 MB of text, took 553 MiB more at the peak, or 72 bytes a line, and kept 64 bytes a
line. That is the resident size of a test build. Time was not measured in an optimised one.

## Workbooks

calamine reads the cells as a stream, so a sheet's declared size allocates nothing. A spreadsheet keeps 15 digits, and
1,200,000,000,000,000,000 looks the same whether it was typed so or cut. So a number is refused once it has used all 15, not
when it looks rounded. A total is the exception: it is a floating-point sum, and is checked to 12 digits. Two kinds of cell read
as empty though they look filled, which in `to_block` would mean owned for ever: one merged with the cell above, and a formula that
its writer never computed. Both are refused.
