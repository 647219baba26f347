# Text from the chain ran as a formula after a semicolon

**Found by.** An independent test of the clients, run by a model.

**How it showed.** An event's string `oak;=6*7*1000` was exported as CSV. LibreOffice splits at semicolons and tabs too by
default, and showed 42000.

**Cause.** Only a cell's start was defused, and a cell was quoted only for the file's own delimiter. `COPY` had a second copy
of the quoting.

**What was weighed.** Quoting alone is enough for LibreOffice's defaults. But a spreadsheet that splits only at semicolons
sees the opening quotation mark in the middle of a cell, where it quotes nothing.

**Fix.** `query::csv_cell` writes every cell of text, for exports, the command line, the console's files and `COPY`. It
quotes a cell with a comma, semicolon or tab, and puts an apostrophe before a formula after any separator but a comma file's
comma.

**Cost.** Such text gains an apostrophe inside, also before a dash that starts a later line. Negative numbers do not. JSON
and Parquet have the exact text.

**Test.** `no_piece_of_a_csv_line_starts_a_formula_wherever_it_is_split`, seen to fail, and a case of `\copy` in
`tests/postgres.rs`.
