# A row of books above the header was dropped

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** After a sheet was sorted with its header, `Oak,DAIX,5000000` stood above it. `reconcile` found no break,
and `certify` signed that.

**Cause.** A row above the header counted as data only if it had an address, and books may name tokens by symbol.

**What was weighed.** A number in the amount's column alone would refuse the title `As of,block,60`.

**Fix.** `import/src/books/titles.rs` refuses a title that fills the three required columns and has two of three signs of a
row: a registered fund, a listed token, and an amount.

**Cost.** None.

**Test.** `a_row_of_books_above_the_header_is_refused_and_a_title_is_not`, seen to fail.
