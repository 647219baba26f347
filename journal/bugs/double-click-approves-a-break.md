# A double click approved a break unread

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** The second click of a double click on a break's ID landed on *Approve this explanation*, on the page that the first had opened.

**Cause.** That button sent the approval on any click, from the moment it was drawn.

**Fix.** The button now only asks, and the question quotes the note, events and files with the break's version and package. It is answered through [one control](../one-control-for-changes.md).

**Cost.** One more press.

**Test.** "a break is explained and approved only after a question that quotes the explanation", and those beside it in the console's `deliberate.test.js`.
