# A user's own tables, and their types

## The problem

In a trial audit, 4,000 prices had to be written as `VALUES`, and a query of 247 KB did not fit on a command line.

## Where the table lives

A stored table would need an owner, versions, a place in backups and a rule for who sees it. One that comes with its request needs none of those, and any node can answer. The cost is that
the file is sent and read each time. On three cores of a busy machine, a query with 4,000 prices took 0.05 to 0.07 s, and one with a million 2.9 to 3.2 s, in three runs each.

## Types

The reader of books knows its columns beforehand. Here only the values can tell, and the usual guesses give wrong answers with no error.

| The usual guess | What goes wrong | Here |
|---|---|---|
| Whole numbers are integers | `price / 2` drops the fraction in a month when all prices are whole | They are `numeric` |
| A column with one `N/A` is text | `max(price)` is `9`, and not `10` | If at least half of the values have a type, the others are refused |
| Digits are a number | The account `007` joins with `7` | A leading zero makes the column text |
| A short row ends in NULLs | `1,234` unquoted shifts every later value | Each CSV row needs as many values as there are headings |

At first every number was `numeric`. The first test then failed on `join blocks using (block)`, since `USING` needs one type. So the five names that are `bigint` in the chain's tables are `bigint` here.
A heading such as `code::text` overrules any guess. That needs no option, so it works alike on every interface.
