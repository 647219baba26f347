# `keys rotate` exited 0 for an analyst

**Found by.** An independent test, run by a model, as a lead.

**How it showed.** An analyst's request, or its refusal, was lost while an admin rotated. The analyst's command printed the keys and exited 0.

**Cause.** After a lost reply the command looks whether there is a new key, and analysts may list the keys too.

**Fix.** The listing stands in for the reply only if the token is an admin's. For an admin, another admin's rotation at the same time still counts: the key
that signed when the command began no longer does.

**Cost.** One more request after a lost reply.

**Test.** `an_admins_rotation_does_not_pass_for_that_of_an_analyst_whose_reply_is_lost`.
