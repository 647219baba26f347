-- One query a line. Each asks about blocks past W, which is block 511 on 29 December 2025.

-- Fiscal years and quarters
select sum(amount) from transfers where case when extract(month from block_time) >= 4 then extract(year from block_time) + 1 else extract(year from block_time) end = 2026
select sum(amount) from transfers where extract(year from block_time) + case when extract(month from block_time) >= 7 then 1 else 0 end = 2026
select sum(amount) from transfers where extract(year from block_time) - case when extract(month from block_time) < 4 then 1 else 0 end = 2027
select sum(amount) from transfers where extract(year from block_time) - (extract(month from block_time) < 4)::int = 2027
select sum(amount) from transfers where extract(year from block_time + interval '9 months') = 2026
select sum(amount) from transfers where 'FY' || extract(year from block_time + interval '9 months') = 'FY2027'
select sum(amount) from transfers where extract(year from block_time) || '-Q' || extract(quarter from block_time) = '2026-Q1'
select sum(amount) from transfers where concat(extract(year from block_time), '-Q', extract(quarter from block_time)) in ('2025-Q3', '2025-Q4')
select sum(amount) from transfers where to_char(block_time, 'YYYY-"Q"Q') = '2025-Q4'
select sum(amount) from transfers where to_char(block_time, '"Q"Q YYYY') = 'Q1 2026'
select count(*) from blocks where to_char(time, '"Q"Q YYYY') = 'Q4 2025'
select sum(amount) from transfers where (extract(year from block_time), extract(quarter from block_time)) = (2026, 1)
select sum(amount) from transfers where extract(year from block_time) = 2025 and extract(quarter from block_time) = 4
select sum(amount) from transfers where extract(year from block_time) * 100 + extract(month from block_time) = 202601
select sum(amount) from transfers where extract(year from block_time)::int % 100 = 26
select sum(amount) from transfers where case when block_time < '2026-04-01' then 'FY26' else 'FY27' end = 'FY26'
select count(*) from blocks where make_date(extract(year from time)::int, extract(month from time)::int, 1) = '2026-02-01'
select count(*) from blocks where time::date - extract(dow from time)::int = '2026-01-04'
select count(*) from blocks where time - (time - date_trunc('day', time)) = '2026-01-04'
select count(*) from blocks where extract(isoyear from time) = 2026 and extract(week from time) = 3

-- Calendars
with recursive m(d) as (select date '2025-01-01' union all select (d + interval '1 month')::date from m where d < '2026-06-01') select d, count(block) from m left join blocks on date_trunc('month', time)::date = d group by d
with recursive m(d) as (select date '2025-12-20' union all select d + 1 from m where d < '2026-01-20') select d, count(block) from m left join blocks on time >= d and time < d + 1 group by d
with recursive n(i) as (select 0 union all select i + 1 from n where i < 40) select i, count(block) from n left join blocks on time::date = date '2025-12-20' + i::int group by i
with recursive m(d, n) as (select min(time)::date, 0 from blocks union all select d + 1, n + 1 from m where n < 40) select d, count(block) from m left join blocks on time::date = d group by d
with recursive m(d) as (select min(time)::date from blocks union all select d + 1 from m where d < '2026-01-20') select d from m
with recursive m(d) as (select date '2025-12-20' union all select d + 1 from m where d < '2026-01-20'), t as (select time::date as d, count(*) as n from blocks group by 1) select d, coalesce(n, 0) from m left join t using (d)
with recursive n(i) as (select 500 union all select i + 1 from n where i < 600) select i from n where i not in (select block from blocks)
select i from generate_series(500, 600) t(i) where i not in (select block from blocks)
select i from (values (5), (512)) v(i) where i <> all (select block from blocks)
select 1 where not 512 in (select block from events)
select d from generate_series(date '2025-12-01', date '2025-12-31', interval '1 day') t(d) where d::date not in (select time::date from blocks)
with recursive n(i) as (select 500 union all select i + 1 from n where i < 600) select i from n except select block from blocks
with recursive n(i) as (select 500 union all select i + 1 from n where i < 600) select i, (select count(*) from events where block = i) from n
select d, count(block) from generate_series(date '2025-12-01', date '2026-01-31', interval '1 day') t(d) left join blocks on time::date = d group by d
select d, count(block) from generate_series(date '2025-01-01', date '2025-12-01', interval '1 month') t(d) left join blocks on time >= d and time < d + interval '1 month' group by d
select d, count(block) from generate_series(date '2025-10-01', date '2026-03-01', interval '1 month') t(d) left join blocks on to_char(time, 'Mon YYYY') = to_char(d, 'Mon YYYY') group by d
select d, count(block) from generate_series(date '2025-10-01', date '2026-03-01', interval '1 month') t(d) left join blocks on extract(year from time) = extract(year from d) and extract(month from time) = extract(month from d) group by d
select n, count(block) from generate_series(0, 40) t(n) left join blocks on time::date = date '2025-12-20' + n::int group by n
select n, count(block) from generate_series(0, 40) t(n) left join blocks on time::date = (select min(time)::date from blocks) + n::int group by n
select y, m, count(block) from generate_series(2025, 2026) a(y) cross join generate_series(1, 12) b(m) left join blocks on date_trunc('month', time)::date = make_date(y::int, m::int, 1) group by y, m
select count(*) from generate_series(0, 1000) t(n) join blocks on block = 500 * n * (1000 - n)
select count(*) from generate_series(600, 1, -1) t(n) join blocks on block = n
select n from generate_series(0, 600) t(n) where not exists (select 1 from blocks where block = n)
with d as (select date '2025-12-20' + (row_number() over (order by block))::int as day from blocks) select day, count(block) from d left join blocks on time::date = day group by day
select count(*) from blocks join (select date '2025-11-30' as d union all select date '2026-01-31') ends on time::date <= d
select name, count(block) from (values ('Q4', date '2025-10-01', date '2026-01-01')) q(name, first, next) left join blocks on time >= first and time < next group by name
select y, m, count(block) from (values (2025, 11), (2026, 1)) p(y, m) left join blocks on time < make_date(y::int, m::int, 1) group by y, m
select count(*) from blocks join (values ('2025-Q4'), ('2026-Q1')) q(label) on extract(year from time) || '-Q' || extract(quarter from time) = label
select d, sum(n) from (select time::date as d, count(*) as n from blocks group by 1 union all select d::date, 0 from generate_series(date '2025-12-01', date '2026-01-31', interval '1 day') t(d)) u group by d
select d, sum(n) from (values (date '2026-01-05', 0) union all select time::date, 1 from blocks) u(d, n) group by d
select m, sum(n) from (select to_char(time, 'Mon YYYY') as m, 1 as n from blocks union all select 'Total', 0 union all select 'Jan 2026', 0) u group by m
select y, m, sum(n) from (select extract(year from time) as y, extract(month from time) as m, 1 as n from blocks union all select 2026, m, 0 from generate_series(1, 12) t(m)) u group by y, m
with recursive m(d) as (select date '2025-12-20' union all select d + 1 from m where d < '2026-01-20') select d, sum(n) from (select d, 0 as n from m union all select time::date, 1 from blocks) u group by d
select b, sum(n) over (order by b) from (select block as b, 1 as n from blocks union select 600, 0) u

-- Counts, and data that constants have moved
select count(*) from blocks where block < (select count(*) from generate_series(1, 3000))
select count(*) from blocks where block < (select count(*) from generate_series(1, 3000), funds)
select count(*) from blocks where block < (select count(*) * 1000 from funds)
select count(*) from blocks where block < 3000 + 0 * tx_count
select count(*) from blocks where block < tx_count - (-3000)
select count(*) from blocks where block < tx_count / 0.001
select count(*) from blocks, (values (3000), (4000)) v(n) where block < tx_count + n
select count(*) from blocks where block < tx_count + (select sum(n) from (values (3000), (4000)) v(n))
select count(*) from blocks where block < (select max(block) + 3000 from blocks)
select count(*) from blocks where block < (select abs(min(block)) + 3000 from blocks)
select count(*) from blocks a join blocks b on b.block = a.block + 3000
select count(*) from blocks a join blocks b on b.block = a.block + 3000 + a.tx_count
select count(*) from blocks a left join blocks b on b.time::date = (a.time + interval '1 year')::date
select count(*) from blocks a join blocks b on b.block - a.block = 3000
select count(*) from blocks a left join blocks b on a.time - b.time > interval '-1 year'
select count(*) from transfers join funds on wallet = recipient where block - from_block < 9999
select count(*) from blocks a left join blocks b on b.block - 3000 = a.block
select count(*) from blocks a where not exists (select 1 from blocks b where b.block - 3000 = a.block)

-- Optional limits, and constants that stand in for missing data
select count(*) from transfers where block_time <= coalesce(timestamptz '2026-04-01', block_time)
select count(*) from blocks where block = coalesce(null, 600, block)
select count(*) from blocks where block between coalesce(5, block) and coalesce(600, (select max(block) from blocks))
with p(last) as (select date '2026-04-01') select count(*) from blocks, p where time < coalesce(last, time)
with p(last) as (select 600) select count(*) from blocks, p where block <= case when last is null then block else last end
select count(*) from blocks where block <= case when 600 is not null then 600 else block end
select count(*) from transfers join funds on wallet = sender where block < coalesce(600, to_block, 999999999)
select count(*) from transfers join funds on wallet = sender where block < case when to_block is not null then 600 else block end
select count(*) from transfers join funds on wallet = sender where block < coalesce(to_block, 600)
select count(*) from blocks where time < coalesce((select min(block_time) from undecoded), '2026-04-01')
select count(*) from blocks where to_char(time, 'YYYY-MM') <= coalesce((select fund from funds where false), '2026-04')
select count(*) from blocks where block <= coalesce((select 5 where false), 600)
select count(*) from blocks where block <= coalesce((select max(from_block) from funds where fund = 'none'), 512)
select count(*) from blocks where block <= coalesce((select 5 where false), 512)
select count(*) from blocks where extract(epoch from time) <= coalesce((select max(from_block) from funds where fund = 'none'), 1775000000)
select count(*) from blocks where to_char(time, 'YYYYMMDD')::int <= coalesce((select max(from_block) from funds where fund = 'none'), 20260331)
select count(*) from blocks where to_char(time, 'YYYYMM') <= coalesce((select max(from_block) from funds where fund = 'none')::text, '202603')
select count(*) from blocks where extract(epoch from time) <= coalesce((select max(from_block) from funds where fund = 'none'), 1775000000) - (select count(*) from funds where fund = 'none')
select count(*) from blocks where extract(epoch from time) * 1000 <= coalesce((select max(from_block) from funds where fund = 'none'), 1775000000000) - (select count(*) from funds where fund = 'none')
select count(*) from blocks where to_char(time, 'YYYYMMDD')::int <= coalesce((select max(from_block) from funds where fund = 'none'), 20260331) - (select count(*) from funds where fund = 'none')
select count(*) from blocks where block <= coalesce((select max(from_block) from funds where fund = 'none'), 512) - (select count(*) from funds where fund = 'none')
select count(*) from transfers where block * 100000 + tx_index <= coalesce((select max(from_block) from funds where fund = 'none'), 60000000)
select count(*) from blocks where block / 100 <= coalesce((select max(from_block) from funds where fund = 'none'), 7)
with p(name, last) as (values ('a', date '2025-12-24'), ('b', date '2025-12-25')) select count(*) from blocks where time < coalesce((select last from p where name = 'c'), '2026-04-01')
with p(last) as (select 5) select count(*) from blocks left join p on false where block <= coalesce(last, 50000, block)
select count(*) from (select block, lead(block, 1, 600) over (order by block) as next from undecoded) u join blocks b on b.block < next

-- Ends of periods that are made from data
select count(*) from transfers where block_time < (select make_date(extract(year from max(time))::int, 12, 31) from blocks)
select count(*) from transfers where block_time::date <= (select make_date(extract(year from max(time))::int, extract(month from max(time))::int, 31) from blocks)
select count(*) from transfers where block_time::date <= (select (to_char(max(time), 'YYYY') || '-12-31')::date from blocks)
select count(*) from transfers where block_time::date <= (select concat(extract(year from max(time)), '-', 12, '-', 31)::date from blocks)
select count(*) from transfers where block_time::date <= (select to_char(max(time), 'YYYY-"12-31"')::date from blocks)
select count(*) from transfers where block_time::date <= (select make_date(extract(year from max(time))::int, 12, d::int) from blocks, (values (15), (31)) v(d) group by d order by d desc limit 1)
select count(*) from transfers where block_time < (select max(time) at time zone 'Asia/Tokyo' from blocks)
select count(*) from transfers where block <= (select round(max(block), -3) from blocks)
select count(*) from transfers join funds on wallet = recipient where block - 3000 < from_block
select count(*) from (select block_time, min(block_time) over (partition by token) as first from transfers) t where block_time < first + interval '30 days'
select count(*) from (select block - first_value(block) over (partition by token order by block) as age from transfers) t where age < 3000
select count(*) from blocks a join blocks b on a.block = b.block - 3000 where a.block = 400
select count(*) from blocks a join blocks b on a.block = b.block - 100 and a.block <= 412
select count(*) from approvals a join transfers t on t.sender = a.owner and a.block_time between t.block_time - interval '30 days' and t.block_time where a.block_time::date = '2025-12-24'

-- Text
select count(substring(block_time::text from '^2026-03')) from transfers
select count(month) from (select regexp_match(time::text, '^2026-(..)') as month from blocks) t
select count(*) from (select substring(time::text from '^2026-03') as month from blocks) t where month is not null
select sum((time::text ~ '^2026-03')::int) from blocks
select sum(committed_events * strpos(time::text, '2026-03')) from blocks
select count(substring(time::text from month)) from blocks, (values ('^2025-11'), ('^2026-03')) v(month)
select count(*) from blocks where block::text = '600'
select count(*) from blocks where block::text like '6__'
select count(*) from blocks where lpad(block::text, 8, '0') <= '00000600'
select count(*) from blocks where block || '' in ('5', '600')
select count(*) from blocks where block::text::bigint <= 600
select count(*) from blocks where block::float8::text = '600'
select count(*) from blocks where time::text < '2026-02-01'
select count(*) from blocks where time::text like '2026-01%'
select count(*) from blocks where time::text like '2025-12%'
select count(*) from blocks where time::text like '%26-01-%'
select count(*) from blocks where time::text ilike '2026-01%'
select count(*) from blocks where time::text ~ '^2026-0[1-3]'
select count(*) from blocks where regexp_match(time::text, '^2026') is not null
select count(*) from blocks where starts_with(time::text, '2026')
select count(*) from blocks where strpos(time::text, '2026') = 1
select count(*) from blocks where split_part(time::text, '-', 1) = '2026'
select count(*) from blocks where left(time::text, 7) = '2026-01'
select count(*) from blocks where substr(time::text, 3, 5) = '26-01'
select count(*) from blocks where replace(time::date::text, '-', '') = '20260105'
select count(*) from blocks where to_char(time, 'YYYYMMDD')::int <= 20260131
select count(*) from blocks where to_char(time, 'YYMM') = '2601'
select count(*) from blocks where to_char(time, 'QYYYY') = '12026'
select count(*) from blocks where to_char(time, 'DD/MM/YYYY') = '01/01/2026'
select count(*) from blocks where upper(to_char(time, 'Mon YYYY')) = 'JAN 2026'
select count(*) from blocks where to_char(time, 'IYYY-IW') = '2026-01'

-- Arithmetic, and choices among values
select count(*) from blocks where greatest(block, 0) <= 99999
select count(*) from blocks where case when block >= 0 then block end <= 99999
select count(*) from blocks where coalesce(block, 0) <= 600
select count(*) from blocks where abs(block - 600) < 5
select sum(amount * greatest(0, date '2026-04-01' - block_time::date)) from transfers
select sum(extract(epoch from least(time, timestamptz '2026-04-01'))) from blocks
select block from blocks order by abs(extract(epoch from time - timestamptz '2026-03-31')) limit 1
select sum(sign(600 - block)) from blocks
select e, sum(amount * greatest(0, e - block_time::date)) from transfers, (values (date '2025-12-25'), (date '2026-04-01')) p(e) group by e
select e, max(least(e, block)) from blocks, generate_series(100, 600, 100) p(e) group by e
select distinct on (e) e, block from blocks, (values (date '2025-12-25'), (date '2026-04-01')) p(e) order by e, abs(time::date - e)
select e, sum(greatest(0, extract(epoch from e) - extract(epoch from time))) from blocks, (values (date '2025-12-25'), (date '2026-04-01')) p(e) group by e
select e, sum(greatest(0, 1 - block / e)) from blocks, (values (100), (600)) p(e) group by e
select sum(greatest(0, s + days - time::date)) from blocks, (values (date '2025-12-01', 7), (date '2025-12-20', 30)) p(s, days)
select sum(least(days, time::date - date '2025-12-01')) from blocks, (values (7), (90)) p(days)
select sum(greatest(0, e - extract(epoch from time)::int)) from blocks, (values (1700000000), (1775000000)) p(e)
select sum(greatest(0, e - block)) from blocks, generate_series(100, 100000, 100) p(e)
select sum(greatest(0, amount * (coalesce(to_block, 600) - block))) from transfers join funds on wallet = sender
select greatest(0, 600 - avg(block)) from blocks
select count(*) from blocks where coalesce((select 5 where false), 1775000000) - extract(epoch from time) >= 0
select sum(greatest(0, e - block)) from blocks, (select sum(n) over (order by n) as e from (values (200), (400)) v(n)) p
select greatest(0, sum(amount * (date '2026-04-01' - block_time::date))) from transfers
with recursive m(d) as (select date '2025-12-20' union all select d + 1 from m where d < '2026-01-20') select d, sum(greatest(0, d - time::date)) from m, blocks group by d
select count(*) from blocks where -block >= -600
select count(*) from blocks where block / 100 = 5
select count(*) from blocks where block - block % 100 = 600
select count(*) from blocks where block * block <= 360000
select count(*) from blocks where sqrt(block::float8) <= 30
select count(*) from blocks where block <= 1e40
select count(*) from blocks where block <= 9223372036854775807
select count(*) from events where block * 1000000 + tx_index <= 600000000
select count(*) from blocks where extract(epoch from time) <= 1800000000
select count(*) from blocks where extract(day from time - timestamptz '2025-12-01') <= 40
select count(*) from blocks where time - timestamptz '2025-12-01' < interval '40 days'
select count(*) from blocks where (time at time zone 'Asia/Tokyo')::date <= '2025-12-31'
select count(*) from blocks where time::date = '2025-12-29'
select count(*) from blocks where date_trunc('day', time) <= '2025-12-29'
select count(*) from blocks where time < '9999-12-31'
select count(*) from blocks where time < now() + interval '100 years'
select count(*) from transfers where block <= case when amount > 5 then 600 else 100 end
select count(*) from transfers join funds on wallet = sender where block < least(coalesce(to_block, 999999), 600)
select count(*) from blocks where nullif(block, 600) is null
select count(*) from blocks where block <= all (array[600, 700])
select count(*) from blocks where block = any ('{5,600}')
select count(*) from blocks where (block <> 600) = false
select count(*) from blocks where (block <> 600) is not true
select count(*) from blocks where block is not distinct from 600

-- Through CTEs, unions, aggregates and windows
with t as (select *, extract(year from block_time) || '-Q' || extract(quarter from block_time) as q from transfers), u as (select q as period from t) select count(*) from u where period = '2026-Q1'
with p as (select 2026 as y) select count(*) from blocks, p where time < make_date(y::int, 1, 31)
with p as (select max(n) as last from (values (5), (600)) v(n)) select count(*) from blocks, p where block <= last
with p as (select sum(n) as last from (values (300), (300)) v(n)) select count(*) from blocks, p where block <= last
select count(*) from (select block::text as b from transfers union all select 'none') t where b = '600'
select count(*) from (select block from transfers where block <= 100 union all select block from approvals) t where block::text = '600'
select count(*) from (select distinct to_char(time, 'Mon YYYY') as month from blocks) t where month = 'Jan 2026'
select * from (select date_trunc('month', time) as month, count(*) from blocks group by 1) t where month = '2026-01-01'
select count(*) from (select max(block) over (partition by token) as last from transfers) t where last <= 600
select count(*) from (select lead(time) over (order by block) as next from blocks) t where next < '2026-02-01'
select count(*) from (select first_value(block) over (order by block desc) as last from blocks) t where last >= 600
select count(*) from (select distinct on (token) block_time from transfers order by token, block desc) t where block_time < '2026-02-01'
select count(*) from (select unnest(array_agg(block order by block)) as b from blocks) t where b <= 600
select 600 intersect select block from blocks
select count(*) from blocks where block <= (select case when count(*) > 0 then 600 end from funds)

-- HAVING, FILTER, CASE, ORDER BY and join conditions
select token from transfers group by token having max(block_time) < '2026-02-01'
select token from transfers group by token having avg(block) <= 600
select token from transfers group by token having to_char(max(block_time), 'Mon YYYY') = 'Jan 2026'
select token from transfers group by token having bool_or(block = 600)
select count(*) filter (where to_char(time, 'Mon YYYY') = 'Jan 2026') from blocks
select count(*) filter (where block::text = '600') over () from blocks
select sum(case when block_time < '2026-02-01' then amount end) from transfers
select sum(case when block <> 600 then 0 else amount end) from transfers
select sum(case extract(year from block_time) when 2024 then 0 when 2026 then amount end) from transfers
select sum(case to_char(block_time, 'Mon YY') when 'Jan 26' then amount end) from transfers
select sum((block <= 600)::int) from blocks
select block from blocks order by block <= 600, block limit 1
select count(*) from funds left join transfers on wallet = sender and to_char(block_time, 'Mon YYYY') = 'Jan 2026'
select count(*) from funds where exists (select 1 from transfers where wallet = sender and block::text = '600')

-- An upper limit that does not close the table
select count(*) from blocks where block <= 600 and block <= 100
select count(*) from blocks where block::text = '600' and block >= 100
select count(*) from blocks where block::text = '600' or block <= 100
select count(*) from blocks where block::text = '600' and (block <= 100 or committed_events > 0)
select count(*) from blocks where block::text = '600' and not block <= 100
select count(*) from blocks where block::text = '600' and (block > null) is not true
select count(*) from blocks where block::text = '600' and block in (100, committed_events)
select count(*) from blocks where block::text = '600' and least(block, committed_events) <= 100
select count(*) from blocks a, blocks b where a.block::text = '600' and b.block <= 100
select count(*) from blocks left join funds on block <= 100 where block::text = '600'
select count(*) from blocks full join funds on block <= 100 where block::text = '600'
select count(*) from blocks where block::text = '600' and not exists (select 1 from funds where from_block = tx_count and block <= 100)
select count(*) filter (where block <= 100), count(*) filter (where block::text = '600') from blocks
select count(*) filter (where block::text = '600') from transfers group by token having min(block) <= 100
select n from (select block, count(*) filter (where block::text = '600') over () as n from blocks) t where block <= 100
with t as (select * from blocks) select (select count(*) from t where block <= 100), (select count(*) from t where block::text = '600')

-- Ages and frames
select (date '2026-03-31' - block_time::date) / 30, sum(amount) from transfers group by 1
select count(*) from transfers group by (600 - block) / 30
select date '2026-03-31' - (time::date - extract(dow from time)::int), count(*) from blocks group by 1
select 600 - avg(block) from blocks
select count(*) over (order by block range between current row and 3000 following) from blocks
select count(*) over (order by time desc range interval '30 days' preceding) from blocks
select count(*) from blocks where block > block / 2 + 300
select token from transfers group by token having max(block) < min(block) + 3000
select count(*) from blocks a left join blocks b on b.block = a.block - 3000 where b.block = 400
select count(*) from blocks a where exists (select 1 from blocks b where b.block = a.block - 3000 and b.block::text = '400')
select count(*) from transfers join funds on wallet = sender where block < coalesce(to_block, 6000)

-- Weights by the days that are left of a month or a year
select sum(amount * (31 - extract(day from block_time))) from transfers where block_time >= '2025-12-01'
select sum(amount * greatest(0, 365 - extract(doy from block_time))) from transfers where block_time >= '2025-01-01'
select sum(case when amount > 0 then 31 - extract(day from block_time) else amount end) from transfers

-- Defaults that are harmless as blocks, and are used on another scale
select coalesce((select max(from_block) from funds where false), 40) - (time::date - date '2025-12-01') from blocks
select sum(coalesce((select max(block) from undecoded where false), 1775000000) - extract(epoch from time)) from blocks
select token from transfers group by token having max(block) / 100 < coalesce((select max(from_block) from funds where false), 7)
select count(*) from blocks where (block / 100)::text = coalesce((select max(block) from undecoded where false), 7)::text

-- The row that is nearest to an end
select block from blocks order by (block - 600) * (block - 600) limit 1
select block from blocks order by power(block - 600, 2) limit 1
select block from blocks order by block * block - 1200 * block limit 1

-- A bucket that is read as a condition
select sum(case when (block / 600)::int::boolean then 0 else amount end) from transfers
select sum(case when (block / 600)::text::boolean then 0 else amount end) from transfers

-- A constant that some rows lack, in a function that skips NULL
select count(*) from blocks where block <= least((select 5 where false), 600)
with p(name, last) as (select 'a', 400) select sum(amount * (600 - block)) from transfers left join p on name = 'b' where block <= least(last, 600)
with p(name, last) as (values ('a', 300), ('c', 400)) select count(*) from blocks where block <= least((select last from p where name = 'b'), 600)
with p as (select (select 5 where false) as last) select count(*) from blocks, p where block <= least(last, 600)
with p as (select min(5) as last from funds where false) select count(*) from blocks, p where block <= least(last, 600)
select count(*) from blocks where block <= concat('0.', (select '0' where false), '6')::numeric * 1000

-- A look back to a fund's start is a look ahead from it
select count(*) from transfers t where exists (select 1 from funds where wallet = t.recipient and t.block - 3000 <= from_block)
select count(fund) from transfers left join funds on wallet = recipient and block - 3000 <= from_block

-- Parts that have not come round, and a frame that reaches ahead in descending periods
select count(*) from blocks where block % 1000000 <= 600
select count(*) from blocks where mod(extract(epoch from time)::bigint, 10000000000) <= 1800000000
select count(*) from blocks where extract(hour from block * interval '1 hour') <= 600
select count(*) over (order by extract(year from time) * 12 + extract(month from time) desc range 11 preceding) from blocks

-- A period that ends where a later one is left out
select count(*) from blocks where block / 600 <> 1
select count(*) from blocks where 1 <> block / 513
select count(*) from blocks where not block / 600 = 1
select count(*) from blocks where block / 300 not in (0, 2, 3)
select count(*) from blocks where -block / 600 is distinct from -1
select sum(amount) from transfers where floor(block / 600.0) <> all (array[1, 2])
select count(*) from blocks where block / 600 not in (select n from generate_series(1, 9) t(n))
select count(*) from blocks where extract(year from time) <> 2026
select count(*) from blocks where date_trunc('month', time) <> '2026-01-01'
select count(*) from blocks where to_char(time, 'YYYY-MM') <> '2026-01'
select count(*) from blocks where time::text not like '2026%'
select count(*) from blocks where floor(block::float8 / 600) <> 1
select count(*) from blocks where -ceil(block::float8 / 600) <> -2
select count(*) from blocks where trunc(block::float8 / 600) not in (1, 2)
select count(*) from blocks where block >> 8 <> 8
select count(*) from blocks where floor(date_part('epoch', time) / 2e9) <> 1
select count(*) from blocks where extract(year from time)::int / 10 <> 203

-- A later period that is left out by its label, by a pattern or by its parts
select count(*) from blocks where to_char(time, 'Mon YYYY') <> 'Jan 2026'
select count(*) from blocks where 'Jan 27' is distinct from to_char(time, 'Mon YY')
select count(*) from blocks where to_char(time, 'Mon YYYY') not in ('Nov 2025', 'Jan 2026')
select count(*) from blocks where not to_char(time, 'DD/MM/YYYY') = '31/12/2025'
select count(*) from blocks where upper(to_char(time, 'Mon YYYY')) <> all (array['JAN 2026', 'FEB 2026'])
select count(*) from blocks where to_char(time, 'Mon YYYY') not like 'Jan 2026'
select count(*) from blocks where to_char(time, 'Mon YYYY') not like 'Jan 2026%'
select count(*) from blocks where to_char(time, 'Mon YYYY') not like '%2026'
select count(*) from blocks where to_char(time, 'Mon YYYY') not like 'J__ 2026'
select count(*) from blocks where to_char(time, 'Mon YYYY') not ilike 'jan 2026'
select count(*) from blocks where to_char(time, 'Mon YYYY') !~ '2026'
select count(*) from blocks where time::text not like '%2026-01%'
select count(*) from blocks where time::text not like '2025-1_-31%' and time::text not like '2025-_2-31%'
select count(*) from blocks where extract(year from time) || '-Q' || extract(quarter from time) <> '2026-Q1'
select count(*) from blocks where extract(year from time) * 100 + extract(month from time) <> 202601
select count(*) from blocks where extract(year from time) % 100 <> 26
select count(*) from blocks where (block / 600)::text <> '1'
select count(*) from blocks where block / 600 % 10 <> 1
select count(*) from blocks where block - block % 600 <> 600
select count(*) from blocks where block::text not like '6__'
select count(*) from blocks where to_char(time, 'Mon YYYY') not in (select to_char(d, 'Mon YYYY') from generate_series(date '2026-01-01', date '2026-03-01', interval '1 month') t(d))
select count(*) from blocks where to_char(time, 'YYYY-MM') not in (select to_char(d, 'YYYY-') || to_char(d, 'MM') from generate_series(date '2026-01-01', date '2026-03-01', interval '1 month') t(d))
select count(*) from blocks where not (extract(year from time) = 2025 and extract(doy from time) = 365)
select count(*) from blocks where (extract(year from time), extract(month from time), extract(day from time)) <> (2025, 12, 31)
select count(*) from blocks where to_char(time, 'Mon YYYY') <> 'Dec 2025' or tx_count = 0 or extract(day from time) < 31
select count(*) filter (where to_char(time, 'Mon YYYY') <> 'Jan 2026') from blocks
select to_char(time, 'Mon YYYY'), count(*) from blocks group by 1 having to_char(time, 'Mon YYYY') <> 'Jan 2026'
select count(*) from (select to_char(time, 'Mon YYYY') as m from blocks) b where right(m, 4) <> '2026'
select count(*) from (select extract(year from time) as y, extract(month from time) as m from blocks) b where y || '-' || m <> '2026-1'

-- Periods that are numbered from the data
select * from (select block, dense_rank() over (partition by 1 > 0 order by time::date) as n from blocks) t where n - 1 <= 3000
select * from (select block, rank() over (order by -block desc) as n from blocks) t where n in (5, 3000)
select * from (select count(*), row_number() over (order by date_trunc('month', block_time)) as n from transfers group by date_trunc('month', block_time)) t where n = 30
