# Files that fail closed

0.4.0 certified books of 7 thousand against 7 on the chain, under the title `Importi in migliaia`. It believed a formula's unsaved 0,
and read the block `1,100` as the blocks 1 to 100. Each had been "fixed" before. Thirteen entries in `bugs/` add a wording, a spelling
or an exception to a guess, and several of them undo the false refusals of the one before. A guess lists what is bad and lets the rest
through, so every test found one more.

Unknown columns never had that history. They are refused until the user names them. This entry gives the other slips the same rule:
**what is not read, or reads two ways, is refused, and the refusal spells out the way on.**

## Text that is not read

| Option | Why not, or why |
|---|---|
| More wordings of scales | 113 lines knew four languages in part. There is no end to it |
| Control totals | A spreadsheet sums the same scaled cells |
| A switch that ignores titles, or their line numbers | It stays in a script, and passes next quarter's `in thousands` |
| **Name the text** | Chosen. It costs one more try, or one button in the console |

The same option covers a row that was sorted above the header, a footnote, a total's label such as `Total (thousands)`, and the other
funds in a limited analyst's books. The last had 75 lines of edit distances and Roman numerals, and still took `fund-0011` for another
fund than `fund-0001`. Edit distance now only orders the names in the message. Totals have a short list of words that are *allowed*,
so a missing language costs a refusal and no wrong answer.

Titles of funds and tokens files are still passed over, unless they have an address. Those files have no amounts to scale, and every
row has an address. Refusing them too would have been simpler to state, and would have broken scripts for no gain.

The refusal's text is meant to be pasted into a shell, and titles have `$` in them. Quotes, backticks and control characters become
spaces, which the comparison ignores, and `$` is escaped. The test pastes each refusal into `sh`. The offer of columns to ignore had
the same flaw.

## `1,100`

The bytes are those of a sound row for the blocks 1 to 100. 0.4.0 refused it only if another row was short, but the one row that
somebody typed into an export is the likeliest to be wrong.

Refusing every such pair is simplest, but `100,600` is an ordinary period on a short test chain. So the chain decides: the pair passes
only if, as one number, it is past twice the chain's length. Twice, since a wallet can be registered ahead of time. On a long chain every
such pair is refused, and periods that end before block 1,000 are rare there.

Going through every pair of neighbouring columns found three more. An amount could spill into `symbol`, which is not checked if it is unknown. `as_of`
could spill into a note. And `1,500` and `2,500` in short rows read as the amounts 1 and 2 at block 500.

Not caught: `17,25` with a decimal comma, unquoted, in a file whose every row lacks its `as_of` and has the same fraction. Every
amount before a block has that form. [The likely cases are refused now](bugs/fraction-is-read-as-a-bound.md).

## Digits saved as zeros

The file cannot show this, since 10^18 is a usual amount. Refusing exactly 15 digits and then zeros would miss the tenth of cut amounts
whose 15th digit is 0, and would refuse true amounts in any large file. The chain can show it: the difference is less than the zeros
could hide. A fund's wallets are added up, so what they could hide is added up too.

That alone refuses too much. A true break of one unit in a 16-digit amount looks cut one time in ten, and one of those would hold up
a thousand funds. A spreadsheet cuts whole columns, so amounts that have kept over 15 digits are evidence against it. The books are refused
unless those outnumber the suspects. In a mixed column a cut amount can therefore still show as a small break, but never as agreement.

The way out is an option and no mark in the cell. Round books beside a chain that has one unit of dust are a true break, and a program's
export cannot easily mark one cell.

## Formulas

0.4.0 believed a 0 if another formula in its column had a number. Libraries let a program give the results of some formulas and not
of others, and a result that is given may be stale. Now no formula is read from a workbook that asks to be calculated. That also
removed one pass over the sheet.
