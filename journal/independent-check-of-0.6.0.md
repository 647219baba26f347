# The independent check before 0.6.0

A model that had not written the code recorded four loads under faults on 1265f37e, with 51,570 requests. Its checker raised no alarm. It also reviewed that checker.

**Its two eased rules** bear only on availability, so neither can hide a loss or a wrong answer. Both are right in principle, and too wide. One excuses a start that waits for the archive,
but lets any node's fault excuse the whole outage. The other excuses a connection whose node was killed, but does so for any fault of any node.

**Its seven alarms on 0.5.0** did not come again, and their records are gone. One was probably the checker's fault, since it allows 12 s after a total restart where the manual allows 20.
Six were refusals because no two holders had synced the query log in 5 s. All the nodes shared one disk, which fits, but is no proof.

**Leads** from reading, none of them tried:

- `implied_id` leaves out the request's body. A program that closes two periods with one revision and no `Change-Id` may get another admin's close of the second as its own reply.
- If all disks sync slowly, the query log keeps opening streams on other holders, which may turn slowness into 503.
- The spool limits its jobs by age and not by number, so a hung disk in a flood may use up the blocking threads.
- A repeated `--add` may get 503 although it stands, while a later one for that fund waits for the archive.

Of 254 earlier scripts, 253 kept their promise on that commit, nine of them with [a patch](patches). In `slow-stores-are-asked-for-whole-pages`, 56 of 239 questions had no answer in 10 s. Builds shared its cores,
and the nodes sent only 19 MiB. A review found the patches of `trust-disk…` and `older-ledger…` weaker than their scripts, and that of `one-search…` able to pass on a refusal.

On the release, that script failed again, with one question of 300 unanswered and a median of 1.67 s, where it allows 1. Whole pages were not sent.

Two more loads ran on the release, both with imports sent twice. One passed. The other raised seven alarms about availability. The three that it printed were closes of a period that got 503
while a new ABI's decoder was built. That refusal is meant, and is newer than the checker.
