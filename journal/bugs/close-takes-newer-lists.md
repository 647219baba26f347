# A period was closed on lists that changed after its question

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** A wallet that was imported between the question and the press was in the closed period, and nothing said so.

**Cause.** The question named no versions, and the close asked for the newest.

**Fix.** The question names the three versions. If they are no longer the newest at the press, nothing is closed and it is asked again. The close itself names them, so a change in the last moment cannot get in either.

**Cost.** One more request.

**Test.** "a period is closed on no lists but those that its question named", and those beside it in the console's `deliberate.test.js`.
