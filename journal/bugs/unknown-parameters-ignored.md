# A call with a parameter that it does not have was carried out

**Found by** an independent test of the clients, run by a model.

**How it showed.** `DELETE /v1/users/ann?dry_run=true` removed the user, and the same on `/v1/keys` rotated the key.

**Cause.** A handler refuses unknown parameters by parsing its own, and twelve had none to parse.

**Fix.** Those now parse the empty set. The test goes through every call in the OpenAPI description, so a new handler cannot forget it.

**Test.** `every_call_refuses_a_parameter_that_it_does_not_know`, which fails on 0.3.0.
