# Five spellings of an end past W passed the list of allowed uses

**Found by.** An independent test, run by a model.

**How it showed.** With W at 1279, each of these was certified. The release before had refused the first two.

| The query had | Cause | Now |
|---|---|---|
| `case when (block / 2100)::int::boolean` | Any other cast gave a label, and `CASE` did not ask what its condition was made of | A cast to boolean is not listed |
| `exists (select 1 from funds where t.block - 3000 <= from_block)` | A look back is judged by the table that it looks at, and `funds` is none of the chain's | Only the latest block may look back to a fund's |
| `block <= least((select 5 where false), 2100)` | A constant from a subquery or an outer join was taken to be there in every row. The limit was read as 5, which even closed the table | A function that skips NULL gives no constant if an operand may be NULL |
| `block % 1000000 <= 2100`, and the hours of `block * interval '1 hour'` | Every remainder counted as a part that repeats | It must have come round by W |
| `order by year * 12 + month desc range 11 preceding` | Only a position was known to descend | A label in descending order reaches ahead too |

**What stays.** A count of rows can stand for a block, as in `limit 2100` or `2100 - count(*)`, and a look back can be to one fixed row. Each has the form of a
usual query, and only the rows or the user's mind tell them apart.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered`.
