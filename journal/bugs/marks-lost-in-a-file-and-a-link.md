# A long CSV file lacked a warning, and a link made an answer final

**Found by** [an earlier independent test](../check-of-the-rules.md), run by a model. No release had either.

**The file.** Its heading is written before most rows are read, so it could not warn of a negative balance among those. The warning now stands in the heading's own column, beside the next row.
A last line of its own would have been loaded as a row. If no row follows, the negative balance is in none of the file's.

**The link.** The console pins a link to the block shown, and a stated block is final. The link's `at` now reads `12799 so far`. A parameter of its own would have had to be added to each link
that passes `at` on, and removed whenever the user types another block.

**Tests.** `a_negative_balance_is_marked_and_warned_of_in_every_answer`, and the console's `final.test.js`.
