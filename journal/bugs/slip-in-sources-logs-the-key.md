# A slip in a node's file put the providers' keys in its log

**Found by** an independent test, run by a model.

**How it showed.** The manual says to edit `sources` to change the endpoints. With a comma left out, the node's last words quoted the whole line, with
every URL's key. `init --source`, given a provider's URL in place of `--rpc`, repeated it too.

**Cause.** The TOML parser's error quotes the faulty line, and a value of the wrong type. Only errors after parsing had been written with keys in mind.

**Fix.** One function parses a node's file, and hides each line of the error that has a URL. The line and column remain. A refused source is named by its number.

**What remains.** A URL that is typed with no option before it is repeated on the terminal, as any unexpected argument is. An endpoint that sends its own
key as the name of a header's field gets that name shown in `status`.

**Test.** `a_slip_in_a_nodes_sources_is_reported_without_their_keys`.
