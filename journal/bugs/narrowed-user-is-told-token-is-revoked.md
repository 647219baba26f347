# A user who lost one fund was told that the token was revoked

Found by an independent test, run by a model. Nothing was shown that should not have been.

A question is broken off when its user loses a right, since its answer might show what they may no longer see. The reply was always 401, "the token has been revoked", also when an admin
had only taken one fund away. The console ends its session at a 401. On a node that was just catching up, even a question that was sent after the change got it.

The node now looks at the token again. If that still works, the reply is 503, which tells the client to ask again. A running SQL query still gets 403, which ends no session.

Test: `a_question_whose_user_loses_a_fund_is_to_be_asked_again_and_the_token_is_not_refused`.
