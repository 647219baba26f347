# The total of a user's table was added to its rows

**Found by.** An independent test of an auditor's year-end, run by a model.

**How it showed.** A sum was 601.5 for 300.75 if the last row was labelled `Sum` or `Total assets`, had no label, or stood under `Fund::text`.

**Cause.** A total was known only by four labels, and only in a column with no stated type.

**Fix.** The figures are read too. A row is refused if it is the sum of those above or below it, and its label is empty or has a word for a total. With any other label it must be first or last, and
agree in four significant digits. A longer list of labels alone would miss languages, and refuse a fund named `Total Return`. Arithmetic alone would refuse 1, 2 and 3.

**Cost.** A row that adds up by chance must be moved.

**What is left.** A round total under an unknown label, such as 300 below 100 and 200, cannot be told from a row.

**Test.** `a_total_is_refused_whatever_its_label`.

**What an independent test of the fix found,** run by a model. A fund named Summit or All Weather passed for a label, and so cut the rows of a real total in two. Its year, which equals the one above, also had
a table with no total refused. The rows are now parted in several ways, and a total of one row must repeat all its figures (`a_total_is_told_by_all_its_columns`).

**Since.** [Two rules replaced these guesses](round-total-is-counted-twice.md), and their tests replaced `a_total_is_refused_whatever_its_label`.
