# A page's footer ends a node

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it showed.** Two workbooks of 0.5 MB, each with a footer of 240 million words, took a node past 5 GiB.

**Cause.** Leaving out the words of a page number made a list of all words, with no checkpoint.

**Fix.** A header or footer of over 4 KiB is refused as it stands.

**Test.** `a_comment_a_text_box_or_a_page_header_of_books_is_refused_until_it_is_named`.
