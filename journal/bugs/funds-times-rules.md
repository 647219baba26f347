# A question's time grew with its funds times the rules

**Found by.** An independent test of crashes, hangs and stalls, run by a model.

**How it showed.** With 100,000 tokens that have a rule, transactions of 20,000 funds and a package of 12,000 each had no reply in 150 s.

**Cause.** There were two. Every fund's answer built the map of all rules anew, on the asking node and on the index's. And every certificate lists all rules, since a replay needs them, so that package would have been 100 GB of text.

**Fix.** A node keeps the maps of the last eight pairs of a token list and a decoder. The list is known by its digest, since a restore can give a version's number to other content. A package that would list over 30 million rules
is refused at once, with the number of funds that fit. The rules in a certificate are now charged as its rows are. The search for an included certificate's funds, which was quadratic too, uses a set.

With 100,000 rules, transactions of 5,000 funds had no reply in 100 s before the fix, and take 1.9 s in a debug build after it.

**Rejected.** Listing only the rules of the tokens that a fund has touched. A closed period's certificates would change, and a reader could no longer see that all of them rest on one list.

**Cost.** With 10,000 rules, a package holds 3,000 funds.

**Test.** `the_rules_of_one_list_are_built_once_and_never_taken_for_those_of_another` and `a_package_that_would_repeat_the_rules_without_end_is_refused`.
