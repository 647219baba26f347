# Many sheets could name one large part

**Found by.** A model's reading of the code and the manual, for the list of known bugs. It had not been run.

**How it showed.** Up to 256 sheets of a workbook could name one part, which was then unpacked and searched for a header once
for each.

**Cause.** The limit on unpacked bytes counts parts, and the search goes by sheets.

**Fix.** A workbook is refused if two sheets have one part, or one name, which calamine resolves to one part.

**Cost.** None: no spreadsheet writes such a file.

**Test.** `sheets_that_share_a_part_are_refused`, seen to fail.
