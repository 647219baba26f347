# `COPY` sent control characters as they were

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** Text with an escape character or an override of direction reached the terminal or the file unchanged, although a CSV export guards against both.

**Cause.** `COPY` shared the export's rule for formulas, and not its rule for those characters.

**Fix.** As CSV it has both. In the text format they are backslash escapes, which PostgreSQL's loader reads back as the same text. Binary `COPY` and plain rows are data for programs, and are unchanged.

**Cost.** A client that parses the text format itself, and knows no octal escapes, gets the escapes.

**Test.** `copy_writes_no_character_that_drives_a_terminal_or_reorders_text`.
