# Books agreed although their workbook said "in thousands"

**Found by.** An independent test, run by a model.

**How it showed.** Books of 7 agreed with 7 on the chain while a comment on the heading, the page's header or a cover sheet said "in thousands". So did books
whose rows went on in a second sheet with no header. In a funds file, a row above the header was passed over if its address did not fill a cell, as in
`Oak;0x...;;` in a file with commas.

**Cause.** [The rule for text that is not read](../files-that-fail-closed.md) saw only the cells of one sheet.

**Fix.** The table's sheet must be named if another holds anything. Its comments, text boxes and page headers must be named as titles are. The words of a page
number are left out, since LibreOffice writes them into every workbook. An address is looked for in each word of a title.

**Test.** `another_sheet_that_holds_anything_is_passed_over_only_if_the_tables_is_named`, `a_comment_a_text_box_or_a_page_header_of_books_is_refused_until_it_is_named`
and `of_the_titles_of_a_list_only_one_with_an_address_must_be_named`.
