# Ordinary titles of books were refused

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** A title with the fund's name, some words and a date was called a row above the header. `in M&G custody`
and `GL-000-12` were said to scale the amounts. 0.3.0 had read all three. A true row above the header still passed for a
title if its address was cut short.

**Cause.** Any digits counted as an amount, and a scale was sought among words that had been split at all punctuation.

**Fix.** A date or a time is no amount. Nor is a year after ordinary words, or a number after `block` or `page`. `k`, `m`,
`mn` and `bn` scale only at the end or before a unit, and a `000` that a hyphen joins to a code does not. The start of an
address marks a row as a whole one does.

**Cost.** A title of a registered fund, other words and a plain number is still refused, since it may be a row of an unlisted
token.

**Test.** `a_title_may_have_the_funds_name_a_date_and_codes` and
`a_row_above_the_header_is_refused_though_its_address_is_cut_short`, both seen to fail.
