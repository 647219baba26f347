# A symbol in a question copied the whole token list

**Found by** an independent test of the clients under real memory limits, run by a model. The other places were found by reading.

**How it showed.** With 2.97 million tokens, 32 reconciliations of one row ended a node of 5 GiB if the row named its token by symbol. 32 questions with `--of-token SYMBOL` kept another user from any reply for 15 s.

**Cause.** Each request built a map of every symbol, and a file's every reader its own. No checkpoint charged it, and a question built it on the threads that serve HTTP.

**Fix.** The list keeps one sorted index of its symbols' hashes for all its clones, made when it is first needed after an import. It has every symbol that a token has had, so no choice of versions makes a node build another. A cache by version was rejected for that reason.

Three other requests copied a whole list:

- Each reader of books made a map of all funds' names. It now searches the sorted names, and makes an index of 8 bytes a fund only for another spelling.
- A restatement put every token of both versions in words. It now compares the versions in one pass, and is charged for the tokens that differ.
- SQL's `funds` and `tokens` were built whole while a query was planned, and charged to nobody. Past 131,072 rows they are now read in steps. DataFusion's own streaming table would not do, since it tells no number of rows, and a join would take it for its smaller side.

Some requests still pass over a list and keep at most a few words for each fund, such as the search for shared wallets in a reconciliation.

**Cost.** 24 bytes for each token on a query node, and the first question by symbol after an import waits for the index. A restatement is refused if so many tokens have changed that their rows would pass its user's share.

**Tests.** `the_list_is_passed_over_once_after_each_import_however_many_ask_by_symbol` and `long_lists_are_read_in_steps_and_give_the_same_rows`.
