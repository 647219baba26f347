-- One query a line. None sets an upper limit of its own, so its rows end at the bound.

-- Grouping and ordering
select extract(year from time) || '-Q' || extract(quarter from time), count(*) from blocks group by 1 order by 1
select case when extract(month from time) >= 4 then extract(year from time) + 1 else extract(year from time) end, count(*) from blocks group by 1
select to_char(time, 'Mon YYYY'), block / 100, count(*) from blocks group by rollup (1, 2)
select block::text, sum(committed_events) over (partition by to_char(time, 'DD/MM/YYYY') order by block) from blocks order by 1
select date_trunc('day', time), count(*) from blocks group by 1 having count(*) > 10 and sum(committed_events) < 999999
select token from transfers group by token having count(distinct block_time::date) > 3
select * from (select token, row_number() over (partition by token order by block desc) as n from transfers) t where n <= 9999
select substring(time::text from '^[0-9]{4}-\d{2}'), replace(time::text, '+00', ''), make_date(extract(year from time)::int, 12, 31), count(*) from blocks group by 1, 2, 3

-- Cyclic parts
select count(*) from blocks where extract(month from time) = 12 and extract(hour from time) <= 23
select count(*) from blocks where extract(isodow from time at time zone 'Asia/Tokyo') in (6, 7) or extract(day from time) = 31
select count(*) from blocks where time::time between '09:00' and '17:00'
select count(*) from blocks where to_char(time, 'Dy') = 'Mon' or to_char(time, 'HH24:MI') < '06:00' or to_char(time, 'MM-DD') = '12-31'
select count(*) from blocks where extract(second from time) < 60 and block % 1000 < 999
select count(*) from blocks where extract(epoch from time)::bigint % 86400 < 3600
select h, count(block) from generate_series(0, 23) t(h) left join blocks on extract(hour from time) = h group by h

-- Lower limits, and rows that are left out
select count(*) from blocks where block >= 511 and time > '2025-01-01' and extract(year from time) >= 2025
select count(*) from blocks where block <> 9999 and block not in (9999) and to_char(time, 'Mon YYYY') <> 'Jan 2026'
select count(*) from blocks where time::text not like '2025-12%' or time is null
select count(*) from blocks where committed_events < 9999
select count(*) from funds where from_block < 9999
select count(*) from gaps where block > 9999

-- Limits that come from data
select count(*) from transfers join funds on wallet = recipient and block >= from_block and (to_block is null or block < to_block)
select count(*) from transfers join funds on wallet = recipient and block < coalesce(to_block, 999999999)
select count(*) from blocks where block < coalesce((select max(from_block) from funds where fund = 'none'), 512)
select count(*) from blocks where extract(epoch from time) between coalesce((select max(from_block) from funds where fund = 'none'), 0) and coalesce((select max(from_block) from funds where fund = 'none'), 99999999999)
select count(*) from transfers join funds on wallet = recipient and block < case when to_block is null then 999999999 else to_block end
select count(*) from transfers join funds on wallet = recipient and block < coalesce(null, to_block, 999999999)
select count(*) from transfers where block * 100000 + tx_index > coalesce((select max(from_block) from funds where fund = 'none'), 0)
select count(*) from (select block * 100000 + tx_index k, lag(block * 100000 + tx_index, 1, -1) over (order by block, tx_index) p from transfers) s where k > p
select count(*) from transfers where block_time + tx_index * interval '1 microsecond' between coalesce((select min(block_time) from undecoded where false), '1970-01-01') and coalesce((select min(block_time) from undecoded where false), '9999-12-31')
select sum(amount * greatest(0, date '2025-12-25' - block_time::date)), max(abs(block - 400)) from transfers
select max(least(block, 999999999)), max(least(time, now())), max(abs(extract(epoch from now() - time))) from blocks
select count(*) from transfers join funds on wallet = sender where block < coalesce(to_block, 2147483647) - from_block
select e, sum(greatest(0, e - time::date)) from blocks, (values (date '2025-12-24'), (date '2025-12-25')) p(e) group by e
select s, sum(amount * least(1, greatest(0, (block_time::date - s)::numeric / (e - s)))) from transfers, (values (date '2025-01-01', date '2025-11-30'), (date '2025-12-01', date '2025-12-25')) p(s, e) group by s
select sum(greatest(0, s + days - time::date)) from blocks, (values (date '2025-10-01', 60), (date '2025-12-20', 5)) p(s, days)
select s, sum(greatest(0, extract(epoch from least(e, next) - greatest(s, time)))) from (select time, lead(time) over (order by block) as next from blocks) b, (values (timestamptz '2025-12-20', timestamptz '2025-12-22'), (timestamptz '2025-12-22', timestamptz '2025-12-25')) p(s, e) group by s
select sum(greatest(10, amount * (block_time::date - date '2025-12-01') / 365)), max(abs(amount * 1000 * (block - from_block))) from transfers join funds on wallet = sender
select sum(greatest(0, least(coalesce(to_block, 999999999), block) - from_block) / 1000) from transfers join funds on wallet = sender
select sum(greatest(0, amount * price * (date '2025-12-25' - block_time::date))) from transfers, (values (1500), (2500)) p(price)
select width, block / width, max(date '2026-04-01' - time::date) from blocks, (values (100), (1000)) p(width) group by 1, 2
select max(abs(a.block - (b.block - 1000))), max(abs(extract(epoch from a.time - b.time) / 3600)) from blocks a join blocks b on b.block = a.block + 1
select max(abs(extract(epoch from time) - 1766000000 - block * 12)), max(least(time + interval '5 days', date_trunc('month', time) + interval '1 month')) from blocks
select max(abs(block + 1 - n)), max(least(600, extract(epoch from time - before))) from (select block, time, row_number() over (order by block) as n, lag(time) over (order by block) as before from blocks) t
select max(abs(block / n)), max(abs(block - first)), greatest(0, max(block) - sum(case when n = 1 then 1 else 0 end)) from (select block, min(block) over (partition by token) as first, row_number() over (partition by token order by block) as n from transfers) t
select count(*) from blocks where block <= coalesce(null, block) and time <= case when null::timestamptz is null then time else null end
select count(*) from (select time, lead(time) over (order by block) as next from blocks) a join undecoded on block_time >= time and block_time < coalesce(next, '9999-12-31') and block_time < coalesce(next, now())
select count(*) from transfers where block_time >= (select make_date(extract(year from max(time))::int, 1, 1) from blocks)
select count(*) from transfers where block_time >= (select (to_char(max(time), 'YYYY-MM') || '-01')::date from blocks)
select count(*) from transfers where block_time::date < (select make_date(extract(year from max(time))::int, extract(month from max(time))::int, 1) from blocks)
select count(*) from (select time, max(time) over () as last from blocks) t where last - time < interval '1 day'
select count(*) from (select block, min(block) over (partition by token) as first from transfers) t where block = first
select count(*) from blocks where block > (select max(block) - 100 from blocks)
select count(*) from blocks where time >= (select max(time) from blocks) - interval '1 day'
select count(*) from blocks a join blocks b on b.block = a.block + 1
select count(*) from approvals a join transfers t on t.sender = a.owner and a.block_time between t.block_time - interval '1 hour' and t.block_time
select count(*) from blocks a left join blocks b on b.block = a.block - 100
select count(*) from blocks where block < (select max(block) + 1 from blocks) and time > (select max(time) + interval '-1 day' from blocks)
select count(*) from transfers join funds on wallet = recipient and block <= to_block - 1 and block_time < to_timestamp(from_block)
select count(*) from (select time, lag(time) over (order by block) as before from blocks) t where time > before + interval '1 hour'
with a as (select block, row_number() over (order by block) as n from blocks) select count(*) from a, a b where b.n = a.n + 1
select * from (select block, row_number() over (order by block desc) as n from blocks) t where n <= 9999
select * from (select block, row_number() over (partition by token order by block) as n from transfers) t where n = 1
select * from (select count(*) over (order by block rows 9 preceding) as n from blocks) t where n < 9999
select to_char(time, 'Mon YYYY'), count(*) from blocks group by 1 union all select 'Total', count(*) from blocks union all select null, 0
select 'last', max(block) from blocks union all select 'rows', count(*) from events union all select 'twice', 2 * count(*) from funds
with m as (select extract(year from time) * 100 + extract(month from time) as k from blocks group by 1) select * from m a join m b using (k)
select count(*) from (select block - lag(block, 1, 0) over (order by block) as step from blocks) t where step > 9999
select token from transfers group by token having max(block_time) - min(block_time) > interval '400 days'
select max(block) + 1 = count(*) from blocks
select count(*) from blocks join (select block as first, lead(block, 1, 999999999) over (order by block) as next from undecoded) u on block >= first and block < next
with a as (select to_char(time, 'Mon YYYY') as m from blocks group by 1), b as (select to_char(block_time, 'Mon YYYY') as m from transfers group by 1) select * from a full join b using (m)
select count(*) from blocks where block not in (select block from transfers)
with recursive hop(wallet, block, depth) as (select recipient, block, 1 from transfers where block = 10 union select t.recipient, t.block, depth + 1 from hop join transfers t on t.sender = hop.wallet and t.block > hop.block where depth < 3) select count(*) from hop
with recursive hop(wallet, block, depth) as (select wallet, 0::bigint, 1 from funds union select t.recipient, t.block, depth + 1 from hop join transfers t on t.sender = hop.wallet and t.block > hop.block where depth < 3) select count(*) from hop
SELECT COUNT(1) FROM blocks INNER JOIN (SELECT CAST(time AS DATE) - CAST(EXTRACT(DOW FROM time) AS INTEGER) AS week, MAX(committed_events) AS most FROM blocks GROUP BY 1) t0 ON (CAST(time AS DATE) - CAST(EXTRACT(DOW FROM time) AS INTEGER) IS NOT DISTINCT FROM t0.week)
