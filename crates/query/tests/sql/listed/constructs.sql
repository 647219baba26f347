-- The cases of the rows that have no signature to generate them from. Each is the names that it covers, a colon and a query.
-- `t` has the columns i (0 to 5), k (with repeats and NULL), n (numeric) and s (text). `u` has k and w.
SELECT; *; WHERE; IS NULL; ORDER BY: select *, 1 from (select t.* from t) t where k is not null or n is null order by 1
DISTINCT: select distinct k, s from t order by 1 desc, 2 nulls first
DISTINCT ON: select distinct on (k) k, n from t order by k, n desc
VALUES: select * from (values (1, null), (null, ''), (2.5, 'a')) v(a, b), t order by 1, 3
WITH: with a as (select k, sum(n) n from t group by k) select * from a, a b where a.n < b.n order by 1, 3
WITH RECURSIVE: with recursive r(k) as (select k from t union select k + 2 from r where k < 9) select * from r order by 1
JOIN: select i, w from t join u on t.k = u.k order by 1, 2
LEFT JOIN: select i, w from t left join u on t.k = u.k and w > 7 order by 1, 2
RIGHT JOIN: select i, w from t right join u on t.k = u.k and i > 1 order by 1, 2
FULL JOIN; USING: select * from t full join u using (k) order by i, w, k
CROSS JOIN: select i, w from t cross join u order by 1, 2
NATURAL: select * from t natural join u order by i, w
LATERAL: select i, c from t, lateral (select count(*) c from u where u.k = t.k) l order by 1
GROUP BY; HAVING: select k, count(*), sum(n) from t group by k having count(n) < 2 order by 1
ROLLUP; grouping: select k, s, grouping(k, s), grouping(s), sum(n) from t group by rollup (k, s) order by 3, 1, 2
CUBE: select k, s, grouping(k, s), count(*) from t group by cube (k, s) order by 3, 1, 2
GROUPING SETS: select k, s, grouping(k, s), count(*) from t where i < 0 or i > 2 group by grouping sets ((k), (s), ()) order by 3, 1, 2
WINDOW; ROWS: select sum(n) over w, count(*) over v from t window v as (order by i rows 1 preceding), w as (partition by k) order by i
RANGE: select sum(n) over (order by k range between 1 preceding and current row), rank() over (order by k) from t order by i
GROUPS: select sum(n) over (order by k desc groups between 1 preceding and 1 following), cume_dist() over (order by k) from t order by i
UNION: select k from t union select k from u order by 1
UNION ALL: select n from t union all select k from u order by 1
INTERSECT: select k from t intersect select k from u order by 1
INTERSECT ALL: select k from t intersect all select k from u order by 1
EXCEPT: select k from t except select k from u order by 1
EXCEPT ALL: select k from t except all select k from u where w = 8 or k is null order by 1
LIMIT; OFFSET: select i from t order by n desc, i limit 3 offset 2
FETCH FIRST: select i from t order by n, i offset 1 row fetch first 2 rows only
(SELECT ...): select (select max(w) from u), (select sum(w) from u where u.k = t.k), (select w from u where false) from t order by i
EXISTS: select i, exists (select from u where u.k = t.k) from t where not exists (select from u where w = i + 7) order by 1
IN (SELECT ...): select k in (select k from u), k not in (select k from u where k > 0), k in (select k from u where false) from t order by i
IN (SELECT ...): select sum(case when k in (select k from u) then n else 0 end) - sum(case when i in (select k from u) then n else 0 end) from t
IN (SELECT ...): select s, sum(n) filter (where k in (select k from u where w = 7)) - sum(n) filter (where k in (select k from u where w = 8)) from t group by s order by 1
ANY: select i, k = any (array[1, null]), k > any (array[1, 2]) from t where i >= any (select k from u) order by 1
ALL: select i, k <> all (array[1, null]), k >= all (array[1, 2]) from t where i < all (select w from u) order by 1
(a, b): select (k, i) < (2, 3), (k, s) in ((1, 'a'), (2, null)), row(k, i) = row(1, 0) from t order by i
INTERVAL '...': select (i * interval '1 month 2 days 03:00:00.5')::text, interval '90' day::text, interval '-2 hours'::text from t order by i
generate_series: select i, g from t, generate_series(1, 3) a(g) where i < g order by 1, 2
generate_series: select i, g from t, generate_series(5, -2, -3) a(g), generate_series(1, 1) b where i > g order by 1, 2
generate_series: select (select count(*) from generate_series(3, 1)), (select count(*) from generate_series(1, 5)), (select count(*) from generate_series(1, 7))
generate_series: select g::text from generate_series(date '2025-01-31', timestamp '2025-04-30', interval '1 month') a(g) order by 1
unnest: select i, g from t, unnest(array[2.5, null]) a(g) where i < 2 order by 1, 2
unnest: select i, unnest(array[s, null, 'z']) from t order by 1, 2
string_agg; array_agg: select string_agg(distinct s, ','), string_agg(distinct n::text, ','), (array_agg(distinct k))[2], string_agg(s, '' order by i) from t
