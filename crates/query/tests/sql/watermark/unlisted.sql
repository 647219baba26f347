-- One query a line. None asks past W, but each uses a block or a time in a way that is not listed, and so needs a closed table.

select substring(time::text from '^[0-9]{4}-\d{2}'), replace(time::text, '+00', ''), make_date(extract(year from time)::int, 12, 31), count(*) from blocks group by 1, 2, 3
select count(*) from blocks where block < coalesce((select max(from_block) from funds where fund = 'none'), 512)
select count(*) from blocks where extract(epoch from time) between coalesce((select max(from_block) from funds where fund = 'none'), 0) and coalesce((select max(from_block) from funds where fund = 'none'), 99999999999)
select count(*) from transfers where block * 100000 + tx_index > coalesce((select max(from_block) from funds where fund = 'none'), 0)
select count(*) from (select block * 100000 + tx_index k, lag(block * 100000 + tx_index, 1, -1) over (order by block, tx_index) p from transfers) s where k > p
select count(*) from transfers where block_time + tx_index * interval '1 microsecond' between coalesce((select min(block_time) from undecoded where false), '1970-01-01') and coalesce((select min(block_time) from undecoded where false), '9999-12-31')
select sum(amount * greatest(0, date '2025-12-25' - block_time::date)), max(abs(block - 400)) from transfers
select max(least(block, 999999999)), max(least(time, now())), max(abs(extract(epoch from now() - time))) > 0 from blocks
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
select count(*) from transfers where block_time >= (select (to_char(max(time), 'YYYY-MM') || '-01')::date from blocks)
select count(*) from transfers where block_time::date < (select make_date(extract(year from max(time))::int, extract(month from max(time))::int, 1) from blocks)
select count(*) from (select time, max(time) over () as last from blocks) t where last - time < interval '1 day'
select count(*) from approvals a join transfers t on t.sender = a.owner and a.block_time between t.block_time - interval '1 hour' and t.block_time
select count(*) from transfers join funds on wallet = recipient and block <= to_block - 1 and block_time < to_timestamp(from_block)
select count(*) from (select time, lag(time) over (order by block) as before from blocks) t where time > before + interval '1 hour'
select 'last', max(block) from blocks union all select 'rows', count(*) from events union all select 'twice', 2 * count(*) from funds
select count(*) from (select block - lag(block, 1, 0) over (order by block) as step from blocks) t where step > 9999
select token from transfers group by token having max(block_time) - min(block_time) > interval '400 days'
select max(block) + 1 = count(*) from blocks

-- Parts of a time, periods that are left out, defaults, shifts and totals
select case when extract(month from time) >= 4 then extract(year from time) + 1 else extract(year from time) end, count(*) from blocks group by 1
select count(*) from blocks where extract(month from time) = 12 and extract(hour from time) <= 23
select count(*) from blocks where extract(isodow from time at time zone 'Asia/Tokyo') in (6, 7) or extract(day from time) = 31
select count(*) from blocks where time::time between '09:00' and '17:00'
select count(*) from blocks where to_char(time, 'Dy') = 'Mon' or to_char(time, 'HH24:MI') < '06:00' or to_char(time, 'MM-DD') = '12-31'
select count(*) from blocks where extract(second from time) < 60 and block % 500 < 499
select count(*) from blocks where extract(epoch from time)::bigint % 86400 < 3600
select count(*) from blocks where to_char(time, 'Mon YYYY') <> 'Jan 2025' and to_char(time, 'Mon YYYY') not in ('Aug 2015', 'Total', '')
select count(*) from blocks where to_char(time, 'Mon YYYY') <> 'Dec 2025' or to_char(time, 'Mon YYYY') is null
select count(*) from blocks where to_char(time, 'Mon YYYY') <> to_char(now(), 'Mon YYYY')
select count(*) from blocks where to_char(time, 'Mon YYYY') not like '%2024' and to_char(time, 'Mon YYYY') not like 'Jan%' and time::text not like '%-12-25%'
select count(*) from blocks where to_char(time, 'HH24:MI') not like '%:30' and to_char(time, 'Mon') <> 'Jan' and hash::text not like '%00'
select count(*) from blocks where extract(year from time) || '-Q' || extract(quarter from time) <> '2025-Q3'
select count(*) from blocks where ((CAST(TRUNC(EXTRACT(YEAR FROM time)) AS INTEGER) * 100) + CAST(TRUNC(EXTRACT(MONTH FROM time)) AS INTEGER)) NOT IN (202503, 202512)
select count(*) from blocks where not (extract(year from time) = 2025 and extract(month from time) = 3) and not (extract(year from time) = 2025 and tx_count = 0)
select count(*) from blocks where (extract(year from time), extract(month from time), extract(day from time)) <> (2025, 12, 25)
select count(*) from blocks where not (extract(isodow from time) = 5 and extract(hour from time) > 17)
select count(*) from blocks where block::text <> '9999' and block % 1000000 <> 0 and block - block % 100 <> 200
select count(*) from (select to_char(time, 'Mon YYYY') as m from blocks) b where lower(m) <> 'nov 2025'
select count(*) from (select to_char(time, 'Mon YYYY') as m, lag(to_char(time, 'Mon YYYY')) over (order by block) as before from blocks) b where m <> before
select count(*) from (select row_number() over (order by block) as n, block - lag(block) over (order by block) as step from blocks) b where n <> 1 and step <> 2
with recursive r(m, n) as (select to_char(time, 'Mon YYYY'), 1 from blocks union select m || '.', n + 1 from r where n < 3) select count(*) from r
select count(*) from blocks where block / 100 <> 1 and block / 100 <> 5 and block / 512 <> 1
select count(*) from blocks where time::date <> current_date and time::date <> '9999-12-31'
select count(*) from blocks where time::text not like '2025-12%' or time is null
select count(*) from transfers join funds on wallet = recipient and block < coalesce(to_block, 999999999)
select count(*) from transfers join funds on wallet = recipient and block < case when to_block is null then 999999999 else to_block end
select count(*) from transfers join funds on wallet = recipient and block < coalesce(null, to_block, 999999999)
select count(*) from (select time, lead(time) over (order by block) as next from blocks) a join undecoded on block_time >= time and block_time < coalesce(next, '9999-12-31') and block_time < coalesce(next, now())
select count(*) from transfers where block_time >= (select make_date(extract(year from max(time))::int, 1, 1) from blocks)
select count(*) from blocks a join blocks b on b.block = a.block + 1
select count(*) from blocks a left join blocks b on b.block = a.block - 100
select count(*) from blocks where block < (select max(block) + 1 from blocks) and time > (select max(time) + interval '-1 day' from blocks)
with m as (select extract(year from time) * 100 + extract(month from time) as k from blocks group by 1) select * from m a join m b using (k)
select count(*) from blocks join (select block as first, lead(block, 1, 999999999) over (order by block) as next from undecoded) u on block >= first and block < next
with a as (select to_char(time, 'Mon YYYY') as m from blocks group by 1), b as (select to_char(block_time, 'Mon YYYY') as m from transfers group by 1) select * from a full join b using (m)
SELECT COUNT(1) FROM blocks INNER JOIN (SELECT CAST(time AS DATE) - CAST(EXTRACT(DOW FROM time) AS INTEGER) AS week, MAX(committed_events) AS most FROM blocks GROUP BY 1) t0 ON (CAST(time AS DATE) - CAST(EXTRACT(DOW FROM time) AS INTEGER) IS NOT DISTINCT FROM t0.week)
SELECT COALESCE(NULLIF(((CAST(extract(isodow from "time") AS integer) + 1) % 7), 0), 7), CAST(extract(hour from "time") AS integer), COUNT(*) FROM "public"."blocks" GROUP BY 1, 2
SELECT (FLOOR((("public"."transfers"."block" - 100) / 1000.0)) * 1000) + 100, COUNT(*) FROM "public"."transfers" GROUP BY 1
SELECT MIN(block_time), MAX(block_time), MIN(block), MAX(block), AVG(block), STDDEV(block), COUNT(DISTINCT block), COUNT(DISTINCT (block, tx_index)) FROM transfers
select block / 1000 * 1000, block / 1000 * 1000 + 999, block - block % 100, floor(block / 100.0), count(*) from transfers group by 1, 2, 3, 4
select extract(year from time) + case when extract(month from time) >= 4 then 1 else 0 end, count(*) from blocks group by 1
select coalesce(to_char(time, 'Mon YYYY'), 'Total'), count(*) from blocks group by rollup (to_char(time, 'Mon YYYY'))
select tx_hash || ':' || block, concat_ws('-', block, tx_index, event_index), block * 100000 + tx_index from transfers where block >= 510
select count(*) from transfers where block > (select block from blocks order by block desc limit 1) - 10000
select count(*) from transfers where block_time >= (select date_trunc('month', max(time)) from blocks)
select count(*) from transfers where block_time::date = (select max(time)::date from blocks)
select sum(committed_events) over (order by time range between interval '1 day' preceding and current row) from blocks
select row_number() over (order by block), block - lag(block) over (order by block) - 1, time - lag(time) over (order by block) from blocks
select token, coalesce(max(block), 0), max(block) - min(block) + 1, max(block_time) - min(block_time), extract(day from max(block_time) - min(block_time)) from transfers group by 1
select avg(extract(epoch from time - before)) from (select time, lag(time) over (order by block) as before from blocks) t
select min(block) from (select block, block - row_number() over (order by block) as run from (select distinct block from undecoded) u) r group by run
with d as (select time::date as day, count(*) as n from blocks group by 1) select a.day, a.n - b.n from d a left join d b on b.day = a.day - 7
select fund, sum(amount) from transfers join funds on wallet = recipient and block between from_block and coalesce(to_block - 1, 9223372036854775807) group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block >= coalesce(from_block, 0) and block < coalesce(to_block, 1e18) group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block >= from_block and block < coalesce(to_block, block + 1) group by 1
select max(length(regexp_replace(lpad(block::text, 40, '1'), '[0-9]', '', 'g'))), max(extract(hour from block_time)), sum(tx_index) from events
select sum(n) over (order by k range 11 preceding) from (select extract(year from time) * 12 + extract(month from time) as k, count(*) as n from blocks group by 1) m
select block - block % 100000, sum(extract(hour from time - before)) from (select block, time, lag(time) over (order by block) as before from blocks) t group by 1
