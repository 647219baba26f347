# A replaced process confirmed another member's older disk

**Found by** an independent test of [the fix for moved members](moved-member-twin.md), run by a model.

**How it showed.** A member was moved with a copy of its folder while its old process was frozen. That process woke, cut off from the news
of its successor. Another member came back on an older disk and started with its answer. An acknowledged revocation was undone.

**Cause.** The restart rule needs an answer from every quorum that the older disk was in. The old process answered in its member's name,
but it was the successor that had been in the quorum. `Answers` never checked an answer's start against those that have ended.

**Fix.** Until its floor is set, a starting member takes the answer of an ended start for a mere call. What that says is committed still
raises the floor, but it counts towards nothing. That is enough if some answer tells of the end:

| Voters | Others that heard the successor start | Of those, left if one forgets | Answers needed besides the old process's | One of them knows |
|---|---|---|---|---|
| 3 | 2 | 1 of 1 | 1 | Yes |
| 5 | 3 | 2 of 3 | 2 | Yes |
| 4 | 2 | 1 of 2 | 1 | No |
| 2 | 1 | 0 of 0 | 0 | No |

So one of four voters whose files are a copy now waits for all three others. That closes the case if either the moved folder or the older
disk is known as a copy.

**Cost.** With four voters and one down, a copy no longer starts without `trust-disk --accept-loss`. A member that answers a start and then
restarts must answer again. The wait first caused [a regression](copy-keeps-dead-floor.md).

**Wrong guesses.** The first plan dropped such answers in every wait. But while a member catches up, too few answers lower its floor, so an
ordinary restart of another member would have done that. It also began the 7 s of grace anew, so a member in a crash loop would have held up
all others. The first test passed without the fix: its older disk had missed a start of its own, and the second round found the old process stopped.

**Test.** `a_replaced_process_does_not_confirm_an_older_disk_of_three` and `…_of_five`, the two tests of four voters beside them in
`tests/cluster/twins.rs`, and `a_member_that_restarts_must_answer_again_but_does_not_prolong_the_grace`. `tests/model` does not check this part.

**Still open**, with two voters, and with four if both disks are images. No process or disk at hand has any record of the move. With four,
they see just what they see in an ordinary restart while one voter is down. With two, they see one older disk and an intact one. Both must
go on, so no rule can tell the cases apart. `known_issue_a_replaced_process_confirms_an_older_disk_of_two` and
`known_issue_a_replaced_process_confirms_an_older_image_of_four_if_its_twin_is_an_image_too` show it.
