# Superset, ADBC and DuckDB

## The problem

A trial of 0.4.0 with the real programs found that all three failed. Superset's time filters used a pattern for microseconds, which was mended first. ADBC failed as it
connected, and DuckDB at its first scan.

## ADBC

It compares `typreceive` with 0, since that column is a `regproc`. Ours is text. It also finds each type by that function's name, and ours were wrong for seven of eleven types
(`numericrecv` for `numeric_recv`), which no other client had minded. Both it and DuckDB read by binary `COPY`. The binary cells existed already for the extended protocol, so only the framing is new.

## DuckDB's amounts

With binary `COPY` alone, `DESCRIBE` would show `amount` as `DOUBLE`. DuckDB 1.5 reads any `numeric` without a width as a float, and has no setting against it. So the fix would have turned a
refusal into a rounded sum with no warning.

| Option | What happens |
|---|---|
| Leave it, and warn in the manual | `sum(amount)` is wrong from about its 16th digit |
| Say that amounts are `numeric(38,0)` | Arithmetic works, but the claim is false, and an amount of 2^256 − 1 would be DuckDB's to notice. Not built |
| **Give DuckDB a type name that it does not know** | It asks for `"amount"::VARCHAR`. Every digit arrives, and arithmetic fails until the user casts to `BIGNUM` |

The cost is that uncast amounts sort as text, as those from ADBC do. DuckDB sends no `application_name`, so it is known by the aliases in its query of the catalogue. A later release could change those, and
the test pins a release.

We guessed that DuckDB would push down no condition on a column that it casts. It sends `"amount" > '5' COLLATE "C"` without the cast, which gave 3,615 rows here and 953 on DuckDB's own copy.
Such a condition is now compared as text. The test compares joins and conditions with a local copy, which is how this showed.

Results of `postgres_query` are typed by their OID, and still become floats. The manual says to cast them.

## Superset

Superset 6.1 made 34 charts through its REST API: 14 time grains, open and closed ranges, series limits, time comparison, drill-down and virtual datasets. 28 worked. Five had a range that ended past W, and were
refused as any such query is. One grouped addresses as `'Others'`, which is no address. The manual has the way round both.

Superset is too large to install in CI, so `tests/clients/tools.py` sends statements of its forms.
