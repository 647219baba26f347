# A small amount with an exponent was refused

**Found by.** An independent test, run by a model.

**How it showed.** A workbook was read, and the CSV file that LibreOffice saved from it was refused, since it had `5E-017`. Python writes `5e-08` in the same way, and `0E-8` for a decimal zero. One speck of dust made a whole ledger unreadable.

**Cause.** Every exponent was taken as a sign of lost digits. That holds for `1.2E+21`, where the missing digits would be read as zeros. A small number in this form has lost no more than one that is written out to a few places.

**Fix.** One digit, any fraction and a negative exponent are read exactly. Other exponents are still refused. So is a workbook's number that has used up its 15 digits, which the first
attempt let through: the reader marks it by writing it with an exponent. An existing test caught that.

**Test.** `a_small_amount_may_have_an_exponent`.
