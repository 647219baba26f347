# Rare forms of SQL were misread, or got an internal error

**Found by.** Independent tests of SQL against PostgreSQL and of a node's own threads, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `5k` was 5, and `0b11` was 0 | The tokenizer reads a number and an alias | A syntax error |
| `a join b join c on ... on ...` got a syntax error at another place | The parser has no such form | Refused by name. Brackets give the answer |
| `date_bin` took a negative step | DataFusion allows one | An error |
| `to_date` took two different months | The last of each field won | An error |
| `to_timestamp` was off by some microseconds | It went through `numeric`, which keeps 15 digits of a float | It rounds a float, as PostgreSQL does |
| `VALUES` of a date and a computed `timestamptz` had no zone | DataFusion chose the column's type | Its casts are taken back, and the type is chosen as for `coalesce` |
| `'\102'::"char"` was a backslash | Only the first character was read | A literal is read in octal |
| A window ordered by a time of day or a difference of times got an internal error | DataFusion has no `RANGE` over those | `GROUPS`, which is the same frame. One with an offset is refused by name |
| An aggregate over some `CASE`s, or over a union with `DISTINCT ON`, got an internal error | DataFusion asserts that its two plans agree on which columns may be NULL, and the physical one is more cautious | The assertion is off. Rows are computed by the physical plan's types alone |
| `count(distinct (a, b))` beside another count ran out of memory | Each row that it had seen kept its whole batch | Rows are counted as bytes |

`right(x, -2147483648)` still gives no characters, as PostgreSQL's manual says. PostgreSQL 15 itself gives them all.

**Cost.** A number needs a space before its alias or a keyword, as it does from PostgreSQL 15.

**Test.** Those in `crates/query/tests/sql/corners.rs`, and `the_catalogue_and_the_limits_hold_before_any_block_is_certified` for
`"char"`, each seen to fail. The first test of distinct rows passed without its fix, since it had too few of them.
