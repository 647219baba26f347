# A numeric parameter in binary lost its places

**Found by.** An independent test of SQL and the clients, run by a model.

**How it showed.** With 1.50 sent in binary, `$1 || '%'` was `1.5%`. PostgreSQL gives `1.50%`, as did the same value sent as text.

**Cause.** The decoder skipped the scale, and trimmed the zeros at the end.

**Fix.** It writes exactly as many places as were sent. As in PostgreSQL, digits beyond them are cut off.

**Cost.** A scale above 1,200 is refused, as such a weight already was.

**Test.** `keeps_the_places_that_were_sent`.
