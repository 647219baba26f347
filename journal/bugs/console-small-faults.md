# The console had wrong words and hidden columns

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** Refusals named the command line's options, gave a name a capital letter, or spoke of a lost reply when `admin` was added again. The top bar kept an old count of funds. A chart had two different counts of negative balances. *Approved by* was out of view at 1,280 px, a long link widened the page, and a statement's headings scrolled away.

**Cause.** Each was its own slip. The chart's two counts were of tokens and of points, under the same words.

**Fix.** The form checks a user's name against the list that it shows, and a typed name keeps its case. The top bar asks again on each page. The chart says that it counts points. Names and notes wrap, and a statement scrolls beneath its headings.

**Cost.** One small request for each page.

**Test.** "refusals name the screen's controls", and those beside it in the console's `told.test.js`.
