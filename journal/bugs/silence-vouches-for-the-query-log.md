# `status` took silence for a query log with nothing overdue

**Found by** a model's review of tests that could fail by chance.

**Cause.** `status` asked every running node whether it knew of an overdue entry, and passed over one that took 2 s. If all who knew were silent and not yet listed as down, it said that the archive had the whole log.

**Fix.** An answer rests on a stream only once a quorum of the voters or the archive knows of it. So `status` now needs the word of enough voters to meet every quorum, and otherwise says that it cannot vouch, and names the silent nodes.
If two nodes are silent, they may be a stream's only holders. It then also reads the marks in the archive, unless a round has done so within the last minute.

I first meant to ask only the voters, since they witness every first mark. But they do so only as a precaution: an answer does not wait for them while the archive is prompt. The second test shows that case.

**Cost.** An idle cluster with two nodes down lists one folder of the archive for each `status`.

**Tests.** `nothing_is_vouched_for_while_most_voters_are_silent`, `an_entry_is_overdue_if_only_its_silent_holders_and_the_archive_know_of_it`.
The helper that waits for an overdue entry had been made to retry, which hid this bug. It now fails on any good news, and retries only a doubt.
