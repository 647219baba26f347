# An upper-case address matched nothing once it was cast

**Found by.** An independent test of SQL clients, run by a model.

**How it showed.** `token::text = '0xAB...'` found the token, but `'0xAB...'::text in (symbol, token::text)`, `token::varchar(42) = '0xAB...'` and `nullif` did not.
Some drivers cast every parameter.

**Cause.** The rule that reads a literal in lower case saw only a bare literal beside a bare cast. `nullif` was not treated as a comparison.

**Fix.** The rule looks through casts to text and `left`, which `varchar(n)` is planned as, on both sides. `nullif` compares in lower case, and still returns its first argument as written.

**What stays.** A subquery's column of type `text` is compared as in PostgreSQL. Following it to its source would give one literal two meanings in a union of symbols and addresses.
`length(coalesce(topic3, data))` is 66 because that value is a hash, and data of any other length fails. The manual now says both.

**Cost.** None.

**Test.** Six more cases in `a_literal_is_read_in_lower_case_only_where_it_meets_hex`, of which five failed before.
