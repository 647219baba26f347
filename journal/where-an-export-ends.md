# Where an export ends

## The problem

[A file named its bound](bugs/export-names-a-later-block.md), and a loader took that for the end of its rows. One number was asked to say two things: at which block the figures hold, and from where to go on.

## Options

| Option | Outcome |
|---|---|
| Keep `block`, and correct the manual | Loaders that were written from the old manual go on skipping blocks |
| The highest `block` among the rows | A CSV heading is sent before them, the query may have no such column, and a `LIMIT` can cut a block in two |
| The blocks that the scans read | Scans are not narrowed by `date_trunc` or `to_char`, so a file of one month would still name W |
| `block` is the query's earliest limit | Safe to resume from. But a file of an opening balance at 100 and a closing one at 400 would be "certified at block 100" |
| `block` is the last block that any table is read through, and `resume_after` the earliest limit | Chosen |

For one range of one table, or tables that are joined on their block, the two are equal, so old loaders are mended with no change. `block` is still a true bound: the query gives the same rows there. The file also keeps the bound that it was answered at.

## How an end is found

[The check of limits](five-rules-for-periods.md) can already say whether a limit is within W. A limit's end is the earliest W that it would be within, which a binary search finds by the same code, for any plain form.
That takes about 40 evaluations, so it is a second walk of the plan, which only a file waits for.

`resume_after` is given only for plain limits of one value each, and joins on the block. At first it was withheld only under a `LIMIT` and for an open table, on the wrong guess that a closed table's rows reach its limit.
[They need not](bugs/resume-after-lies-past-the-rows.md). To find the true end of each other form was the alternative. It has no complete rule, and a null costs a loader only a rewrite to a range of blocks.
A provisional file keeps its bound as `block`, since the hash of that block is what tells its branch.
