# A test looked for a refusal's entry under the wrong name

**Found by** CI, in `a_refusal_by_any_check_leaves_one_entry_with_its_reason`. The product was right.

**How it showed.** `POST /v1/sql` with a bad `at` was refused, and for 240 s the log had no entry named `POST /v1/sql`.

**Wrong guess.** The machine was overloaded, so a race between the entry's opening, its renaming and its end was suspected. Load plays no part.

**Cause.** An entry is named by its path until the body is read, and then by its statement. A bad `at` used to fail the reading of the body. Since 8b32205a `at` is checked afterwards, so the entry is named `SELECT 1`, which tells an auditor more.

**Fix.** The test looks for that entry under its statement, with the same checks. A new case, a body that is cut short, keeps the check of an entry that is named by its path.
