# `sign-in end` left a person's access token working

**Found by** an independent test of other tests' leads, run by a model.

**How it showed.** A person's access token had their `sub` and no `email`. After `sign-in end ann@firm.example` it still read holdings and explained a break.

**Cause.** Such a token is called by its subject, and sessions were ended and tokens voided by name.

**Fix.** The ledger keeps the names that each account has had, by issuer and subject, beyond its sessions. A sign-out ends the sessions of everyone who has had that name, and a token is void if any name of its account is. See [the design](../who-a-person-is.md).

`users add` is now refused for the name of someone who is signed in, whom it used to shut out.

**Tests.** `a_sign_out_reaches_a_person_under_every_name`, and "a person is signed out with the access tokens that lack their address…" in the console's `sign-in.test.js`.
An older test had given Ann and Bob one subject, and so made them one person. Bob now has his own.
