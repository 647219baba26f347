# One person explained and approved the same break

**Found by** independent tests of the audit and of other tests' leads, run by models. The admin's way was K238.

**How it showed.** An analyst signed in and explained a break. They approved it with their own access token, which had no `email`, or after their address had changed. The signed package showed two people.
An admin could do the same by adding a user.

**Cause.** Only names were compared.

**Fix.** A sign-off has its author's account at the provider, and the makers of their token. An approval by the same person is refused, and a package warns if one of the two made the other's token. See [the design](../who-a-person-is.md).

**Tests.** The console's `one-person.test.js`, `a_package_says_if_one_of_a_sign_offs_two_people_made_the_others_token`, `a_person_is_known_by_their_account_and_by_every_name_that_it_has_had` and `a_token_is_known_to_come_from_its_maker_and_from_that_admins`.
