# The console mismarked answers and files of SQL

**Found by.** An independent test of the fixes to files and the console, run by a model.

**How it showed.** After a query's text was edited, its old rows stayed unmarked and could be exported. After another field
was edited, Run to CSV called the new file old. A column that was named like a certified bound took `PROVISIONAL-` off a
file's name.

**Cause.** The check for edits left out the text area, and knew of no sending but the form's. The bound was the first text in
the file that looked like one.

**Fix.** The text area is compared too, and every run counts as sending. The bound must end a line outside quotation marks.

**Cost.** None.

**Test.** In answers.test.js, "rows under an edited query are marked..." and "a column's name is not taken for the file's
bound".
