# A formula with no result became a fund

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** A workbook's fund column was filled down with `=A2` by a library that saves no results. Two wallets went
to a new fund named `=(a formula with no saved result)`. A failed look-up likewise registered `#N/A`.

**Cause.** Such cells were turned into text that was meant to fail parsing, but a name may be any text.

**Fix.** `cell::name` refuses that text, spreadsheets' errors and ditto marks. It goes by the text, since a CSV file saved
from the same sheet has `#N/A` as plain text. Some writers save 0 as every formula's result and set `fullCalcOnLoad`, so in
such a workbook a formula's 0 counts as no result.

**Cost.** A fund or symbol can no longer be spelt like an error, as `#A/B` is. A true 0 from a formula may be refused in a
workbook with that flag: see [its later fix](formulas-zero-is-misjudged.md).

**Test.** `a_formula_without_a_result_names_no_fund_or_token` and `what_stands_in_for_a_name_is_no_name`, both seen to fail.
