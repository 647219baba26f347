# A number format hid a scale or a sign

**Found by.** An independent test of the fixes to reconciliation and periods, run by a model.

**How it showed.** Under `#,##0 [$TEUR]`, `[$kUSD] #,##0` or `\-#,##0`, a cell of 5000 reads to a person as five million, or as a payment. It agreed with a balance of 5,000.

**Cause.** Whatever stood in brackets was taken for a colour or a currency, and skipped. A sign was punctuation, which was taken to say nothing.

**Fix.** Each section of a format is turned into what it shows. A currency in brackets is judged like any other word. A positive number may show no minus or bracket, and a negative one must show one, or a colour.
The same reading found that `0\.00` moves the point, that conditions make the third section one for amounts, and that `Mio€` passed for a currency. Letters beside a currency's sign must now name a country.

**Rejected.** A longer list of scales. Each language has its own, so the list must be of what is harmless.

**Cost.** A currency that is in no list needs `--ignore-text`. So does a format with both conditions and a minus. `zł` and `Kč` in quotation marks, which were refused, are now taken.

**Test.** `a_format_that_scales_an_amount_is_refused_until_it_is_named`.
