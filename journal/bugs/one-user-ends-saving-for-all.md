# One user could use up the room for runs or attachments for everybody

**Found by** reading, and shown by an independent audit of 0.7.0, run by a model.

**How it showed.** An analyst who could see one fund saved twelve large runs. No user could save a run afterwards, and nothing can be deleted.

**Cause.** Each limit was one number for the cluster. A file that was attached twice also counted twice.

**Fix.** A user may take three quarters of what the others have left, of the room for runs, for sign-offs and for attachments. A file counts once.

**Cost.** A firm that saves all its runs as one user has three quarters of the room.

**Tests.** `each_person_leaves_room_for_the_next_and_together_they_stay_within_it`, `runs_that_were_saved_past_the_room_stop_only_their_authors_runs` and
`attachments_and_their_copies_take_a_tenth_of_the_stores`, in which one user now gets three quarters of that tenth.
