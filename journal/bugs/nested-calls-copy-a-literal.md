# Nested calls doubled their names

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** Fifteen levels of `length(nullif(left(token::text, …), '0xa'))` around a literal of 60 kB took 4.6 GB. The node's guard
then ended the request. The literal only gave it a start: each level doubled the memory, whatever was inside.

**Cause.** DataFusion knows `length` as another name of `character_length`. It gives a call by such a name an alias that spells out its
arguments, and an argument is spelt with its own alias.

**Wrong guesses.** `nullif`, casts, and a rewrite that copies the expression. The finished plan had one copy of everything. Timing
seven nested forms showed that just those with `length` doubled.

**Options.** A limit on literals' bytes would have left the doubling, and refused valid SQL.

**Fix.** Each function is called by its main name before DataFusion sees it. The names come from the functions themselves.

**Cost.** None. Results have their names by then.

**Test.** `nested_calls_take_memory_by_their_number`.
