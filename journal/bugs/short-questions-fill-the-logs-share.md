# One analyst filled the query log's share with short questions

**Found by** [an independent test](../check-of-the-rules.md) of the fixes to 0.6.0, run by a model.

**How it showed.** On disks of 64 MiB, statements of 435 random characters filled the share in 23 to 59 s, and none was refused. When the archive was then lost, one run lacked 4,858 of 39,306 entries.

**Cause.** The allowance left 256 compressed bytes of each request uncounted, and the entry's other fields. Two more ways were found while fixing that. Each refusal left an entry as large as the question's.
And one text of any length passed before it was paid for, which is more than the share of a small disk.

**Fix.** Every stored byte counts against a second allowance: a quarter of the log's room at once, and as much again in 20 minutes. Requests past it share one entry a second, as a busy node's refusals do.
The room is the most that the stores have reported since the node started, since a disk that others fill reports almost none.

| Option | Why not, by arithmetic |
|---|---|
| Count every byte against the thirtieth a day | Three disks of 50 GB would allow one user 18 questions a second |
| A fixed rate of questions | It must allow 8,000 a second, which fills small disks as before |
| A day to fill the room | 530 questions a second on those disks. An hour allows 9,500 |

**What it leaves.** An hour is short for a share that should last for months. But a program that rightly asks 8,000 questions a second cannot be told from a flood. On large disks the node's speed is the tighter limit.

**Wrong guess.** The first test measured the stores' copies, and passed without the fix: a piece that is larger than the share is never taken. It now measures the archive.

**Tests.** `neither_short_questions_nor_their_refusals_fill_the_share`, `one_text_cannot_fill_the_share`, `disks_that_others_fill_take_no_allowance_away`, `filling_the_room_takes_an_hour`,
`one_user_may_ask_8000_questions_a_second_all_day_on_three_disks_of_50_gb`.
