# The sign-off form dropped a note, or replaced an approval on Enter

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** A note and files that were entered beside *Approve* vanished. On an approved break, Enter in *Events* replaced the explanation and ended its approval.

**Cause.** The two actions shared one card, and neither said what it would do.

**Fix.** An approval is refused while anything is entered. An explanation is asked for first, and the question says whose explanation, files and approval it replaces. What was entered outlasts a conflict, which now has the button *Read it again*. The explainer is not offered *Approve*.

**Cost.** None.

**Test.** "Enter replaces no approved explanation, and a note outlasts a conflict", and those beside it in the console's `deliberate.test.js`.
