# The manual's query for breaks took one item for another

Found by an independent test, run by a model. The example was right for 0.4.0, and wrong only for unreleased code.

## What happened

The SQL guide's example "Breaks between the books and the chain" summed the books by `token`, and joined them to `holdings()` on `token`.
Since items have rows of their own, that is wrong in both directions:

- Books with item 6 of a contract showed no break against a fund that holds item 5. Both sides had an amount of 1.
- Right books with two items of a contract showed two breaks, each of 2 against 1.

`reconcile` itself was right. The guide's first example also listed items, with no ID to tell them apart.

## How it was found

0.4.0's examples were run against an upgraded demo. Its query for breaks gave several rows for one token, which led to today's version of that query.
The test that runs the manual's SQL passed, because its chain had no item.

The same run showed that 0.4.0's quick start is now refused, since its books have no `token_id`. That is meant. But the message said to "give one row for each token",
and following that would have added the items up. It now names `token_id`.

## The fix

The example puts both sides in one `UNION ALL`, and groups by `token` and `token_id`. A join would need `IS NOT DISTINCT FROM`, since most IDs are NULL.
The chain of `the_manuals_queries_agree_with_statements_and_holdings` now has an item, and its books have another.

When an answer's key gains a column, every example that joins or groups by the old key has to be read again.
