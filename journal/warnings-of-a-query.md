# A query has the warnings of its calls

## The problem

SQL had one warning, which was set by whatever page happened to be made. It [came and went](bugs/sql-warning-comes-and-goes.md), [could miss a CSV file](bugs/csv-export-lacks-a-late-warning.md),
and [the other four were missing](bugs/sql-drops-warnings.md).

## Options

| Option | Outcome |
|---|---|
| Warn of the rows that reach the answer | A mark would have to pass through every join and total. A fund with no row would still have no warning |
| Take a list of movements' warnings from its statement, which is cheap | It misses a balance that is negative only in the middle of the period |
| Read every list once for its warnings, and then run the query | Simple, and every query costs twice as much |
| **Fix the lists when planning, tally each as the plan reads it, and read only the rest afterwards** | Chosen. A query that reads its lists to their ends pays for no second reading |

The tally takes a part twice without harm, and counts a list's negative balances only when the list first ends. So a query that starts again on all nodes, or reads one call twice, counts the same.
That is why the warnings can now have counts, and be the same sentences as over HTTP.

## Which lists

They come from the optimised plan, so a condition on `fund` narrows them as it narrows the reading. That plan depends on the query alone.

A call for movements with no end is final once a limit closes it, so its warnings must stop there too. The end comes from the walk that finds [where an export ends](where-an-export-ends.md).
Calling such answers "so far" would have been less code, and would have taken `final` from queries that are right.

`select * from movements('Oak') limit 100` is how people look at a table, and must not read a fund's whole history. It gets the warnings of a page of 100, as over HTTP.
With a condition beneath the `LIMIT`, no fixed number of rows is enough, so the whole list counts. That is slower than it was, and we took it over a warning that could be missing.

## Where they are written

A heading that waited for a long list of movements would double an export's work, and send nothing for half of its time. So such a file has them beside its last row, and a cursor over movements gets them at its end.
Which of the two places a file uses goes by its number of rows, and not by how they were batched.

## Not done

The CSV files of `holdings` and `statement` have marks in their rows and no counts in their headings. The command line prints those beside the file.
