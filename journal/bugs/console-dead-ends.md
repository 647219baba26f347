# Some of the console's refusals had no way on

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** A corrected table of one's own could not be chosen again. A limited analyst's books with another fund were just refused. A large answer advised an export on a page that has none. A movement's ID was not taken as a break's event.

**Cause.** The SQL page kept a file that the browser would no longer read, and a browser takes the same path for no new choice. The other messages were written for another page or for the command line.

**Fix.** One function reads the files of an explanation and of a query, and empties an input that it cannot read. The analyst gets links to their own funds, where the other funds can be set aside. The advice follows the page, and *Events* takes both forms.

**Cost.** None.

**Test.** "a corrected table of one's own can be chosen again", and those beside it in the console's `told.test.js`.
