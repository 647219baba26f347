# `status` takes silence for a query log with nothing overdue

**Found by** a model's review of tests that could fail by chance. It is open, and no fix has been tried.

**Cause.** `status` asks every running node whether it knows of an overdue entry, and passes over one that takes 2 s. If all who know are silent and not yet listed as down, it says that the archive has the whole log. Good news needs a witness, so too many silent nodes should leave a doubt.

**Test.** `known_issue_an_overdue_entry_is_vouched_for_while_all_who_know_of_it_are_silent`
