# What each cache's key must have

After [a sheet was kept with another block's marks](bugs/sheet-kept-with-other-marks.md), we read the keys of the caches on the way to an answer against what their values are made from. That was by reading, and found no second fault.

| Cache | Its value is made from | Its key |
|---|---|---|
| Sheets | A definition, a block, a range of tokens, kinds of posting, rules, marks and the index | All of those. The marks' block was only assumed, and is now asserted |
| Running balances of movements | All that the earlier pages had | The cursor, with the block's hash and the versions, and the index's generation |
| Tokens' rules | A token list and a decoder | The list's digest, and that very decoder |
| Definitions | A fund's rows | Its name, and the version that last changed it. No number is given twice |
| Decoders | ABIs | Their whole text, and the version |
| Contracts' first signs | A family of events | The family, which has the decoder, and the generation. It keeps the first block of each sign, and the reader cuts at its own |
| Scans of accounts | A family, accounts and the locator | The family, a hash of the question, and the generation |
| The locator's answers | Keys and runs, which never change | Both |
| Plans of look-ups | Text, parameters, a zone and a table's columns | The first three. The columns are compared on each use, and the limits are checked anew |
| Parts of files | A file | Its hash or its ID, which is never used again |
| Holdings that are begun before a view is confirmed | The request and a view | The block, the versions, the generation and W |

The fault was not in a key but in a caller, which passed a value made for one block beside another block. Where a function takes both, it should check that they belong together.
