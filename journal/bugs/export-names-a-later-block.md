# An export named a later block than its rows reach

**Found by.** A model that loaded a warehouse as a data engineer would.

**How it showed.** The manual says to take a large export by ranges, and that the file says where it ends. A file of `where block <= 1000` named W, so a loader that resumed there skipped blocks.

**Cause.** The file named the answer's bound, which knows nothing of the query's own limits.

**Fix.** [The file names the last block that the query reads, and the block to resume after](../where-an-export-ends.md).

**Test.** `an_export_names_the_last_block_that_it_reads_and_where_to_resume`, and `a_csv_heading_says_where_its_rows_end_and_whether_they_are_final`.
