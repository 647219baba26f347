# A price's date and its heading's currency went unread

**Found by.** Two independent tests, of the audit and of a review's leads, each run by a model.

**How it showed.** A price that its own row dated 2019 set aside a break of 2025. So did a column `Price USD` beside a `Currency` of EUR.

**Cause.** `date` was a known column only so that vendors' files would pass, and its cells were dropped. The headings with a currency were mere other names for `price`.

**Fix.** A date must be the bound's day, in the question's zone. A currency must be that of the heading. Looking for more of the kind showed that a currency such as `USD millions` passed too, and it is now refused.

We considered taking the few days before the bound, for a year that ends on a Sunday. But any number of days would be a guess at how fast a price moves, and ignoring the column is one option, which the refusal spells out.

**Cost.** Prices of another day need `--ignore-columns prices:date`.

**Tests.** `a_price_of_another_day_is_refused_until_its_date_is_ignored`, `a_prices_currency_is_that_of_its_heading_and_has_no_scale` and `prices_and_other_funds_rows_are_read_by_the_question`.
