# The query log had another question than was asked

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With several statements in one PostgreSQL message, `'a''''b'` was logged as `'a''b'`, and `block > - -1000 and ...`
as `block > --1000 AND ...`, where the rest is a comment. Asked again, the logged text gave another answer.

**Cause.** Each statement's text was printed from its syntax tree, which does not always parse back to the same tree.

**Fix.** The message is cut at the tokenizer's semicolons, and each statement keeps its own bytes. If the parts and the statements differ
in number, each gets the whole message.

**Cost.** A message of several statements is tokenized twice.

**Test.** `statements_that_come_together_are_logged_as_they_were_sent`.
