# A double click on Try again closed a period

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** The first click brought up the question, and *Close it for good* appeared under the pointer in time for the second.

**Cause.** A question's button took a press that had been meant for what stood there before. All five of the console's questions had that fault, and *Sign out* had no question.

**Fix.** Every change goes through [one control](../one-control-for-changes.md), which ignores such a press.

**Cost.** A question can be answered only after 0.6 s.

**Test.** "the question that follows Try again closes nothing by itself", and those beside it in the console's `deliberate.test.js`.
