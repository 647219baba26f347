# PostgreSQL refused a user's name in another letter case

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** The right token was refused for `ADMIN`.

**Cause.** The port compared names byte by byte, where everything else takes them as one.

**Fix.** It uses the shared comparison, and then goes by the listed name. Otherwise each spelling would have had its own limits and its own name in the query log.

**Cost.** None.

**Test.** `a_users_name_may_be_in_any_letter_case`.
