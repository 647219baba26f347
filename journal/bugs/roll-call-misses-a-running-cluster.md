# `restore` replaced a running cluster without `--take-over`

Found by an independent test, run by a model. It was in no release, and lost no change.

With a bucket, only the leader answers the roll call. The others stand in once it reports trouble. If its requests have just begun to hang, that takes up to 1 s for the next request,
2 s until that counts as slow, a heartbeat, and 1 s for another member's turn. `restore` listened for 3 s. In one try of about ten it heard nobody, and stopped a healthy cluster for good.

It now listens for 6 s in a bucket, so such a restore takes 3 s longer. To have five members listen all the time would cost $4 more a month.

Test: `a_roll_call_in_a_bucket_lasts_until_another_member_stands_in_for_the_leader`.
