# A symbol that two tokens share was not checked

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** Two tokens were listed as `XUSD`, and a row of books that gave this symbol to a third was accepted.

**Cause.** The check asked for the one token with the symbol, and dropped the error that there were two.

**Fix.** The row's token must be among all that have the symbol. An address in the symbol's column has its checksum checked
too, whose error was dropped in the same way.

**Cost.** None.

**Test.** `a_symbol_that_several_tokens_share_must_be_the_rows_own`, seen to fail.
