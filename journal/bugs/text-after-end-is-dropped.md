# Everything after one END too many was dropped

**Found by** an independent test of the query log, run by a model, as it read how a message is cut into statements.

**How it showed.** `... where block >= case when true then 0 else 1 end end and block < 100` was answered as certified, with 20,000 where the whole
condition gives 19. PostgreSQL calls it a syntax error.

**Cause.** The parser's loop over statements ends without an error at an `END`, since other dialects use it for the body of a procedure. Nothing
asked whether any text was left.

**Fix.** The one place that parses demands the end of the text.

**Test.** `one_end_too_many_is_a_mistake_and_drops_no_condition`.
