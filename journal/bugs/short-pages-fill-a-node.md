# Pages of ten movements filled a node, and whole lists never ended

**Found by.** A model's review of the code, and then an independent stress test, run by a model. Another such test, of stored files, noted the slowness.

**How it showed.** A fund had a million movements in one block. Each page of ten took 0.7 GiB, and one user's 32 pages took a node to 4.9. With 300,000 in each of two blocks, `movements` in SQL gave no reply in a minute.

**Cause.** The index knows a movement's block, and not its place there. So a page outlines and reads whole blocks, but it was charged by its `limit`. SQL and the console's export went through pages of 10,000,
and each read its block again, so their time grew with the square of its rows.

**Wrong guess.** Charging for the outline seemed enough. But a million items in 500 blocks also took 4 GiB, with small outlines. A merge of the index holds all of one contract's items at once, and the look ahead ran one for each request, on any number of threads.

**Options.** Reading a part of a block needs positions in the index, which is a new format.

**Fix.** A page is charged as its outline grows, and for all its blocks' transfers before they are read. There is no longer a way to ask for one with no account. Large merges run on the few threads that large answers share.
A page that starts in a crowded block outlines no other. SQL and the export take up to 262,144 rows from each outline.

**Cost.** On the smallest node, a subject with over a million movements in one block now gets `limit`, unless one token or wallet is asked for. A client that pages through such a block still has it read for each page.
The node that holds the block's file is not charged for the rows that it sends.

**Tests.** `a_short_page_is_charged_for_all_of_its_block_and_not_for_the_next`, `a_whole_list_reads_each_block_once`.
