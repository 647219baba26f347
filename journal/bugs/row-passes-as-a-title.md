# A row above the header passes as a title

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it showed.** The row `Oak,TOKEN,2025` above the header was left out, with exit 0.

**Cause.** Each of its cells is allowed in [a plain title](plain-title-was-refused.md): a fund, a harmless word and the bound's year.

**Fix.** A line is never plain if one of its cells is a listed token.

**Test.** `a_row_above_the_header_is_no_title_though_its_amount_is_the_year`.
