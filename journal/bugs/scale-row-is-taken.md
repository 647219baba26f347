# Books under a bare `'000` were read unscaled

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by** an independent test of the analyst's manual, run by a model. It tried the manual's own example of a refused title.

**How it showed.** Books with `'000`, `£'000` or `(000)` over the amounts were reconciled and certified at a thousandth of what they meant,
with exit status 0. That gave false breaks. It happened with the scale above the header, and with it in a row of its own below.

**Cause.** `states_a_scale` knew `000` only after a word, and a sign or an apostrophe is none. Every earlier test had put `USD` before it. Below the
header the row passed for a total: `'000` is the number 0, and so is the sum of no rows.

**Fix.** `000` also counts after a currency's sign, an apostrophe or a bracket. So does a bare `000` in the amounts' column, which is what a
spreadsheet saves of a typed `'000`. A total's amount gets the same check as a title.

**Wrong guesses.** The first fix took those marks only at a title's start, and an independent test of it found `2026 £'000` still unscaled. It also checked a total's
label, which refused the subtotal of a fund named `Global Bond EUR M`. The next test found `£'m` unscaled, for the same apostrophe.

**Cost.** A total of nothing that is written `000` is refused.

**Test.** `three_zeros_scale_the_amounts_above_the_header_and_below_it`.
