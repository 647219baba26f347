# A burst of own tables ended a node

**Found by.** An independent stress test, run by a model.

**How it showed.** 24 analysts each sent a query with a CSV file of 19 MiB, just under the 10 million cells allowed. The node passed its 5 GiB.

**Cause.** The tables were read before the query had a turn, on any number of threads, and were charged only afterwards. More widely, a handler got a body's bytes, and
had to remember to charge for what it made of them. JSON, ABIs, workbooks, small files and books in SQL all had the same gap. A list of small JSON objects takes 80 times its text.

**Options.** An estimate for each kind of row had been tried in an earlier round, and each new feature lacked one. Estimates also miss odd input: a line of books takes 104 bytes, or
several times that if it names a new fund. A thread's page faults can be counted with no unsafe code, but do not show freed or reused memory, so one file would pass or fail by chance.

**Fix.** Memory is measured. The allocator counts what each thread takes, and `admission::Meter` charges that to the sender at each row, cell or buffer of input.
A handler gets a body as a `Content` or a `TableFile`, whose bytes it can see only in a closure that runs in a turn and under a meter. A failed checkpoint is final, and the closure's result is
then dropped, so a reader that swallows the error or cuts a loop short cannot give a part of a file as the whole. The parser of ABIs borrows from its text and has no checkpoints, so it is charged an estimate first.

**What needed care.** A growing list has up to twice the room that it uses, and charging all of that would have refused books that 0.5.0 took. So the charge by lines stays, and covers twice as much of what is measured.
The first test filled a user's whole GiB on each route, and took four minutes. An unfinished upload now holds most of it.

**Cost.** One addition to a thread's own counter for each allocation, and a few lines of unsafe code. A list that doubles is charged only at the next checkpoint, so a request may briefly hold three times its charge.
Files that need over a user's memory used to pass on an idle node, and now get `limit`.

**Tests.** `no_route_makes_more_of_a_body_than_its_sender_may_hold`, `every_route_has_a_row_and_refuses_a_body_that_is_too_long`, which fails for a route with no row, and those in `admission/src/meter.rs`.
