# Valid SQL failed in the words of DataFusion or its parser

**Found by** independent tests of SQL and of its clients, run by models. Trying the neighbours of each form found more.

| How it showed | Cause | Now |
|---|---|---|
| `k in ((select 1), 5)` was a syntax error | The parser takes the first subquery for the whole | Answered |
| So were `k = any (values (1), (2))` and `((select 1) union (select 1))` | It knows a subquery only by `SELECT` or `WITH` | Answered |
| `RANGE 1.5 PRECEDING` over floats | We cast the literal to `numeric`, and DataFusion takes only bare ones | Answered. Over integers it is refused, as in PostgreSQL |
| `generate_series(null::int, 3)` | DataFusion takes only a NULL with no type | No rows |
| `values (case when false then 1 else 2.5 end), (3)` | The column got the type of the first branch | Answered |
| A recursive step adds an interval to a difference of times | Those are two types here, with one name | Refused, with the cast to write |
| A lateral `count(*) + (select 10)` | DataFusion cannot work the result out for no rows | Refused by name |
| `array_agg` through `postgres_fdw` | Arrays are sent as `json`, and the server expects its own form | Refused, with the way to keep it on the server |

**Options.** The parser's hook for operators could read `IN` itself, but must copy the left operand at each one. A mark among the tokens
takes one pass.

**What failed.** A check of fractions against the key's type missed `RANGE '1.5' PRECEDING`, which the parser reads as an interval. That has its own refusal.

**Cost.** One more pass over the tokens.

**Tests.** Those of `forms.rs`, and `for_postgres_fdw_an_array_that_it_could_not_read_is_refused`.
