# The console's first page hid the warnings of later pages

**Found by.** A use of the console in a browser, by a model.

**How it showed.** A fund with over 10,000 tokens showed no warning of a negative balance on a later page, and no number of rows.

**Cause.** Each page has only its share of the counts, and there was no way to ask for their sum without all the rows.

**Fix.** `totals=true` gives the number of rows and the warnings of whole holdings or a whole statement. The console asks for it when there is a second page.
To put them on every first page was rejected: a first page costs by its rows, and programs add up the pages' counts.

**Cost.** The console's first page of such a fund waits for all its balances. Its lists of movements and of wallets still add up the warnings as pages are turned.

**Test.** `intervals_and_pages_lose_no_warning`, and the console's test of a fund with more tokens than a page.
