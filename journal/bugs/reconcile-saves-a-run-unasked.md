# The console saved runs that nobody meant to save

**Found by** an independent test that used the console of 0.7.0 in Chromium as an auditor and an admin would, run by a model.

**How it showed.** A run was saved under a half-typed name when a wait ended, or when a file was chosen on a later visit. A double click saved two runs. Enter saved a draft under the name that was still in the field, which cleared an approved break.

**Cause.** Saving was a side effect of the form that compares. That form is kept between visits, reads its fields at each attempt, and is also sent by waits and by the file dialog.

**Fix.** *Reconcile* never saves. A register is named beside the answer, in a field that starts empty, and the run is saved through [one control](../one-control-for-changes.md) with the bytes, block and versions that are on the screen. A file dialog sends only the form that opened it.

**Cost.** Books that are saved are compared twice.

**Test.** "a run is saved by its own question, once, and never by Reconcile or Enter", and those beside it in the console's `deliberate.test.js`.
