# One search went on after its query had ended

**Found by.** An independent test of crashes and hangs, run by a model. It was a known issue.

**How it showed.** A pattern of 51 characters searched 3 MB for 20 s after a hang-up and a revocation. A pattern of 60 MB ended a node.

**Cause.** A search is one library call, which may try every term of the pattern at every byte. Only a literal pattern had a limit on its length.
Arrow's `LIKE` is such a search of a whole batch. The check for ambiguous groups compiled a pattern with no limit at all, so `(?:(?:c{999}){999}){999}` was enough.

**Options.** A limit on terms times bytes alone would refuse a list of 2,000 addresses as a pattern, and would let one long event fail a whole scan.
Stepping through every search ourselves would be slower, and the library has no such interface for groups.

**Fix.** A pattern is limited in bytes, in classes and in terms before it is compiled. A search within 80 million tries goes to the library. Past that, a test such as `~`
steps through the library's lazy automaton and looks for a stop, and a search that returns or replaces its match gets `limit`. `LIKE` has a small matcher of its own, but for patterns that Arrow reads in one pass.

**Cost.** `regexp_replace`, `regexp_match` and `substring` refuse a megabyte of text with a pattern of over 80 terms.

**Test.** `one_search_ends_with_its_query`, `what_one_call_would_take_too_much_for_is_refused` and `every_short_pattern_matches_the_texts_that_it_does_in_arrow`.
