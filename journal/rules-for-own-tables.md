# Rules in place of guesses, for a user's own tables

## The problem

Three checks of [own tables](own-tables.md) had each grown with every bug, and still erred both ways. A review of 0.6.0, run by a model, tried them on samples that it wrote to be awkward. These are no rates in real use.

| Check | Harmless input refused | Bad input taken |
|---|---|---|
| Scales in names and covers | 13 of 20 names | 7 of 24 names |
| Total rows | 5 of 7 tables | 4 of 4 |
| Times that become text | Not measured | 6 of 7 forms |

Each tried to tell from a file what only its user knows. The rules below ask the user, or show what was read.

## Scales

A sum of a user's own cells is right in that file's unit, whatever its name says. So the search of names, comments, other sheets and number formats is gone, and every answer shows each column's type and sum. Books and prices keep their check of words, since they are compared with the chain.

| Option | Why not |
|---|---|
| Keep the check of number formats alone | Half of it was a list of words, and `#,##0,` hides nothing: the cell holds the whole amount |
| Let SQL work out the sums | A sum that overflows `numeric` would fail a query that never asked for it. Adding digits place by place cannot fail, and takes time in proportion to the text |
| Put the summary in a header for every answer | A table may have 1,600 columns, and proxies refuse long headers. Only exports use the header, which drops the columns past 3 KiB |

With the sums and the new checks, a query with 100,000 rows of four columns took 3.1 to 3.5 CPU-seconds, against 3.8 to 4.2 in 0.6.0. Those are three runs each of debug builds, on a busy machine.

A title was refused before, but as "2 values under 1 headings". The reader of books finds its header by known headings, which an own table lacks. Taking the first widest row as the header would silently drop a real header above a row with an unquoted comma.
So the rows' shapes only word the refusal, and a row is passed over only once the user has named it.

## Totals

The stems, the words, the four ways of parting rows and the count of telling digits are gone. Six exact labels remain, and one test of the first and the last row. Four details came from trying that test on the earlier bugs' tables:

| The plain rule | What goes wrong | Here |
|---|---|---|
| Every column must add up | A year or a fee beside the amounts hides the total | One column is enough |
| One column is enough | Any two rows with the same year are refused | A row that repeats one figure must add up in every column |
| Drop labelled rows, then test the ends | Of 3, 1, 2 and `Total` 6, the 3 is dropped too | A labelled row that is the sum of all shows that the ends are ordinary |
| The sum is exact | A spreadsheet rounds each cell as it saves, so 300.76 stands below 100.50 and 200.25 | Half a unit of the last place for each row, and at most one part in 10,000 |

[`drop` takes a row with no label only if it is the only candidate](bugs/drop-took-a-real-row.md).

We first tested the file's very last row, which a footnote below the total would have hidden. Rows with no figures are now passed over.

Totals are looked for before the columns are typed, or `Total` under a column of addresses could not be dropped. `::text` no longer excuses an exact label, since many more columns now have that heading.
The choice is for each table, since one file's total may be another's coincidence.

What was lost: a subtotal in the middle with a label such as `Oak Total`, or with none, was often refused and is now an ordinary row. The answer's sum is all that shows it.

## The order of text

| Option | Why not |
|---|---|
| Know more forms of dates | Three fixes did, and six of seven new forms still passed |
| Refuse every such column when the file is read | Most tables have codes or symbols with digits, and only join on them |
| Give such text a type of its own | Every text function would need a form for it |
| Mark the field with Arrow's metadata | DataFusion does not carry that through functions, so `max(lower(month))` would pass |
| Follow each value through the plan | Chosen |

The check runs on the plan as the SQL planner gives it. Later stages add orders of their own, to break ties and to collect lists, and those must not count. Text that is made of such a column is in doubt too, whatever the function, so no list of functions has to be kept.
A number or a time that is made of it is not, which leaves `to_date` as a way out. A recursive query is checked until its columns' doubts stop changing, since a step may swap two columns.

The cache of plans keeps only look-ups in the chain's tables, so no plan over an own table outlives its request. The test asks each query with the type stated first, and then without.

## Files as people save them

An own table was written again in 136 ways, as CSV and as a workbook, and books with an `as_of` in 61. None was misread. An empty file got a message that named no cause, and now does. Two ordinary forms are still refused, with their cause:
`3.4125E+03`, since a spreadsheet writes a number so when it has cut its digits, and a workbook with a second sheet, until the sheet is named. Dates that have lost their format are read as the numbers that they are, which the answer's types show.
