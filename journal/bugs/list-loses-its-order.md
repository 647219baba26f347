# A list lost its order once a table took part

**Found by.** An independent test of 0.3.0, run by a model. Only the find's name and file were kept, so the queries were found again by
comparing with PostgreSQL.

**How it showed.** `select unnest(array_agg(block order by block desc)) from blocks limit 2` gave the two lowest blocks, and
`row_number() over ()` numbered such items by their value. `VALUES` and a falling series were sorted in the same way beside a subquery,
under `DISTINCT ON`, or in a window with a partition.

**Cause.** A list kept its order only while nothing had to be sorted. It had no key for that order, so it got that of all its columns.

**Fix.** An array is taken apart together with one of its positions, and its items go by their row and position. A series goes by its
value, in its own direction. Any other list is numbered. Registries such as `funds` still go by their columns: they have no stated order,
and numbering would keep filters from them.

**Cost.** A sort of such rows carries one more column. Where `ORDER BY` leaves ties among them, other rows may be taken than before.

**Test.** `a_list_keeps_its_order_beside_other_rows` and the generated `rows_keep_the_order_that_they_were_given`, both seen to fail.
