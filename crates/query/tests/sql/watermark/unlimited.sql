-- One query a line. None sets an upper limit of its own, so its rows end at the bound.

-- Grouping and ordering
select extract(year from time) || '-Q' || extract(quarter from time), count(*) from blocks group by 1 order by 1
select case when extract(month from time) >= 4 then extract(year from time) + 1 else extract(year from time) end, count(*) from blocks group by 1
select to_char(time, 'Mon YYYY'), block / 100, count(*) from blocks group by rollup (1, 2)
select block::text, sum(committed_events) over (partition by to_char(time, 'DD/MM/YYYY') order by block) from blocks order by 1
select date_trunc('day', time), count(*) from blocks group by 1 having count(*) > 10 and sum(committed_events) < 999999
select token from transfers group by token having count(distinct block_time::date) > 3
select * from (select token, row_number() over (partition by token order by block desc) as n from transfers) t where n <= 9999

-- Cyclic parts
select count(*) from blocks where extract(month from time) = 12 and extract(hour from time) <= 23
select count(*) from blocks where extract(isodow from time at time zone 'Asia/Tokyo') in (6, 7) or extract(day from time) = 31
select count(*) from blocks where time::time between '09:00' and '17:00'
select count(*) from blocks where to_char(time, 'Dy') = 'Mon' or to_char(time, 'HH24:MI') < '06:00' or to_char(time, 'MM-DD') = '12-31'
select count(*) from blocks where extract(second from time) < 60 and block % 500 < 499
select count(*) from blocks where extract(epoch from time)::bigint % 86400 < 3600
select h, count(block) from generate_series(0, 23) t(h) left join blocks on extract(hour from time) = h group by h

-- Lower limits, and rows that are left out
select count(*) from blocks where block >= 511 and time > '2025-01-01' and extract(year from time) >= 2025
select count(*) from blocks where block <> 9999 and block not in (9999)
select count(*) from blocks where to_char(time, 'Mon YYYY') <> 'Jan 2025' and to_char(time, 'Mon YYYY') not in ('Aug 2015', 'Total', '')
select count(*) from blocks where to_char(time, 'Mon YYYY') <> 'Dec 2025' or to_char(time, 'Mon YYYY') is null
select count(*) from blocks where to_char(time, 'Mon YYYY') <> to_char(now(), 'Mon YYYY')
select count(*) from blocks where to_char(time at time zone 'Asia/Tokyo', 'DD/MM/YYYY') not in ('25/12/2025', '29/02/2024')
select count(*) from blocks where to_char(time, 'Mon YYYY') not like '%2024' and to_char(time, 'Mon YYYY') not like 'Jan%' and time::text not like '%-12-25%'
select count(*) from blocks where to_char(time, 'HH24:MI') not like '%:30' and to_char(time, 'Mon') <> 'Jan' and hash::text not like '%00'
select count(*) from blocks where extract(year from time) || '-Q' || extract(quarter from time) <> '2025-Q3'
select count(*) from blocks where ((CAST(TRUNC(EXTRACT(YEAR FROM time)) AS INTEGER) * 100) + CAST(TRUNC(EXTRACT(MONTH FROM time)) AS INTEGER)) NOT IN (202503, 202512)
select count(*) from blocks where not (extract(year from time) = 2025 and extract(month from time) = 3) and not (extract(year from time) = 2025 and tx_count = 0)
select count(*) from blocks where (extract(year from time), extract(month from time), extract(day from time)) <> (2025, 12, 25)
select count(*) from blocks where not (extract(isodow from time) = 5 and extract(hour from time) > 17)
select count(*) from blocks where block::text <> '9999' and block % 1000000 <> 0 and block - block % 100 <> 200
select to_char(time, 'Mon YYYY'), count(*) from blocks group by 1 having to_char(time, 'Mon YYYY') <> 'Nov 2025'
select count(*) from (select to_char(time, 'Mon YYYY') as m from blocks) b where lower(m) <> 'nov 2025'
select count(*) from (select to_char(time, 'Mon YYYY') as m, lag(to_char(time, 'Mon YYYY')) over (order by block) as before from blocks) b where m <> before
select count(*) from (select row_number() over (order by block) as n, block - lag(block) over (order by block) as step from blocks) b where n <> 1 and step <> 2
select count(*) from (select block_time from transfers union all select block_time from approvals) t where to_char(block_time, 'Mon YYYY') <> 'Nov 2025'
with recursive r(m, n) as (select to_char(time, 'Mon YYYY'), 1 from blocks union select m || '.', n + 1 from r where n < 3) select count(*) from r
select count(*) from blocks where block / 100 <> 1 and block / 100 <> 5 and block / 512 <> 1
select count(*) from blocks where block <= 400 and extract(year from time) <> 2026
select count(*) from blocks where time::date <> current_date and time::date <> '9999-12-31'
select count(*) from blocks where time::text not like '2025-12%' or time is null
select count(*) from blocks where committed_events < 9999
select count(*) from funds where from_block < 9999
select count(*) from gaps where block > 9999

-- Limits that come from data
select count(*) from transfers join funds on wallet = recipient and block >= from_block and (to_block is null or block < to_block)
select count(*) from transfers join funds on wallet = recipient and block < coalesce(to_block, 999999999)
select count(*) from transfers join funds on wallet = recipient and block < case when to_block is null then 999999999 else to_block end
select count(*) from transfers join funds on wallet = recipient and block < coalesce(null, to_block, 999999999)
select count(*) from blocks where block <= coalesce(null, block) and time <= case when null::timestamptz is null then time else null end
select count(*) from (select time, lead(time) over (order by block) as next from blocks) a join undecoded on block_time >= time and block_time < coalesce(next, '9999-12-31') and block_time < coalesce(next, now())
select count(*) from transfers where block_time >= (select make_date(extract(year from max(time))::int, 1, 1) from blocks)
select count(*) from (select block, min(block) over (partition by token) as first from transfers) t where block = first
select count(*) from blocks where block > (select max(block) - 100 from blocks)
select count(*) from blocks where time >= (select max(time) from blocks) - interval '1 day'
select count(*) from blocks a join blocks b on b.block = a.block + 1
select count(*) from blocks a left join blocks b on b.block = a.block - 100
select count(*) from blocks where block < (select max(block) + 1 from blocks) and time > (select max(time) + interval '-1 day' from blocks)
select * from (select block, row_number() over (order by block desc) as n from blocks) t where n <= 9999
select * from (select block, row_number() over (partition by token order by block) as n from transfers) t where n = 1
select * from (select count(*) over (order by block rows 9 preceding) as n from blocks) t where n < 9999
select to_char(time, 'Mon YYYY'), count(*) from blocks group by 1 union all select 'Total', count(*) from blocks union all select null, 0
with m as (select extract(year from time) * 100 + extract(month from time) as k from blocks group by 1) select * from m a join m b using (k)
select count(*) from blocks join (select block as first, lead(block, 1, 999999999) over (order by block) as next from undecoded) u on block >= first and block < next
with a as (select to_char(time, 'Mon YYYY') as m from blocks group by 1), b as (select to_char(block_time, 'Mon YYYY') as m from transfers group by 1) select * from a full join b using (m)
select count(*) from blocks where block not in (select block from transfers)
with recursive hop(wallet, block, depth) as (select recipient, block, 1 from transfers where block = 10 union select t.recipient, t.block, depth + 1 from hop join transfers t on t.sender = hop.wallet and t.block > hop.block where depth < 3) select count(*) from hop
with recursive hop(wallet, block, depth) as (select wallet, 0::bigint, 1 from funds union select t.recipient, t.block, depth + 1 from hop join transfers t on t.sender = hop.wallet and t.block > hop.block where depth < 3) select count(*) from hop
SELECT COUNT(1) FROM blocks INNER JOIN (SELECT CAST(time AS DATE) - CAST(EXTRACT(DOW FROM time) AS INTEGER) AS week, MAX(committed_events) AS most FROM blocks GROUP BY 1) t0 ON (CAST(time AS DATE) - CAST(EXTRACT(DOW FROM time) AS INTEGER) IS NOT DISTINCT FROM t0.week)

-- Time grains of Superset, Metabase, Grafana and Tableau
SELECT DATE_TRUNC('hour', block_time) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM block_time) / 5), count(*) FROM transfers GROUP BY 1 ORDER BY 1 LIMIT 10000
SELECT DATE_TRUNC('minute', block_time) + INTERVAL '30 seconds' * FLOOR(EXTRACT(SECOND FROM block_time) / 30), count(*) FROM transfers GROUP BY 1
SELECT DATE_TRUNC('week', block_time + interval '1 day') - interval '1 day', DATE_TRUNC('quarter', block_time), sum(amount) FROM transfers GROUP BY 1, 2
SELECT CAST((DATE_TRUNC('week', ("public"."blocks"."time" + INTERVAL '1 day')) + INTERVAL '-1 day') AS date), COUNT(*) FROM "public"."blocks" GROUP BY 1 ORDER BY 1 ASC
SELECT COALESCE(NULLIF(((CAST(extract(isodow from "time") AS integer) + 1) % 7), 0), 7), CAST(extract(hour from "time") AS integer), COUNT(*) FROM "public"."blocks" GROUP BY 1, 2
SELECT CAST(CEIL((CAST(extract(doy from DATE_TRUNC('week', "time")) AS integer) / 7.0)) AS integer), COUNT(*) FROM "public"."blocks" GROUP BY 1
SELECT (FLOOR((("public"."transfers"."block" - 0.0) / 75.0)) * 75.0) + 0.0, COUNT(*) FROM "public"."transfers" GROUP BY 1
SELECT (FLOOR((("public"."transfers"."block" - 100) / 1000.0)) * 1000) + 100, COUNT(*) FROM "public"."transfers" GROUP BY 1
SELECT floor(extract(epoch from block_time)/300)*300 AS "time", token AS metric, sum(amount) FROM transfers GROUP BY 1, 2 ORDER BY 1
SELECT to_timestamp(floor(extract(epoch from block_time) / 3600) * 3600), date_bin('15 minutes', block_time, '2025-01-01'), count(*) FROM transfers GROUP BY 1, 2
SELECT to_timestamp(floor(date_part('epoch', block_time) / 300) * 300), round(block / 100::float8), date_part('year', block_time), count(*) FROM transfers GROUP BY 1, 2, 3
SELECT (DATE_TRUNC('DAY', CAST(time AS TIMESTAMP)) + (-EXTRACT(DOW FROM time) * INTERVAL '1 DAY')), COUNT(1) FROM blocks GROUP BY 1
SELECT ((CAST(TRUNC(EXTRACT(YEAR FROM time)) AS INTEGER) * 100) + CAST(TRUNC(EXTRACT(MONTH FROM time)) AS INTEGER)), COUNT(1) FROM blocks GROUP BY 1
SELECT MIN(block_time), MAX(block_time), MIN(block), MAX(block), AVG(block), STDDEV(block), COUNT(DISTINCT block), COUNT(DISTINCT (block, tx_index)) FROM transfers

-- Buckets, pages, running totals and the latest rows
select block / 1000 * 1000, block / 1000 * 1000 + 999, block - block % 100, floor(block / 100.0), count(*) from transfers group by 1, 2, 3, 4
select (date_trunc('month', block_time) + interval '1 month' - interval '1 day')::date, (block_time at time zone 'Europe/London')::date, sum(amount) from transfers group by 1, 2
select extract(year from time) + case when extract(month from time) >= 4 then 1 else 0 end, count(*) from blocks group by 1
select coalesce(to_char(time, 'Mon YYYY'), 'Total'), count(*) from blocks group by rollup (to_char(time, 'Mon YYYY'))
select * from transfers order by block desc, tx_index desc, event_index desc limit 20
select * from transfers where (block, tx_index, event_index) > (400, 3, 1) order by block, tx_index, event_index limit 20
select tx_hash || ':' || block, concat_ws('-', block, tx_index, event_index), block * 100000 + tx_index from transfers where block >= 510
select count(*) from transfers where block > (select max(block) - 10000 from blocks)
select count(*) from transfers where block > (select block from blocks order by block desc limit 1) - 10000
with tip as (select max(block) as last, max(time) as at from blocks) select count(*) from transfers, tip where block > last - 10000 and block_time >= at - interval '30 days'
select count(*) from transfers where block_time >= (select date_trunc('month', max(time)) from blocks)
select count(*) from transfers where block_time::date = (select max(time)::date from blocks)
select day, sum(total) over (order by day), avg(total) over (order by day rows 6 preceding), total - lag(total) over (order by day) from (select block_time::date as day, sum(amount) as total from transfers group by 1) d
select sum(committed_events) over (order by time range between interval '1 day' preceding and current row) from blocks
select row_number() over (order by block), block - lag(block) over (order by block) - 1, time - lag(time) over (order by block) from blocks
select token, coalesce(max(block), 0), max(block) - min(block) + 1, max(block_time) - min(block_time), extract(day from max(block_time) - min(block_time)) from transfers group by 1
select avg(extract(epoch from time - before)) from (select time, lag(time) over (order by block) as before from blocks) t
select min(block) from (select block, block - row_number() over (order by block) as run from (select distinct block from undecoded) u) r group by run
select * from (select token, rank() over (order by sum(amount) desc) as n from transfers group by 1) t where n <= 10
with d as (select time::date as day, count(*) as n from blocks group by 1) select a.day, a.n - b.n from d a left join d b on b.day = a.day - 7
select date_trunc('day', b.time), sum(amount) from transfers t join blocks b on b.block = t.block group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block between from_block and coalesce(to_block - 1, 9223372036854775807) group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block >= coalesce(from_block, 0) and block < coalesce(to_block, 1e18) group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block >= from_block and block < coalesce(to_block, block + 1) group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block >= from_block and block <= coalesce(to_block, (select max(block) from blocks)) group by 1
select count(*) from blocks, gaps where blocks.block between gaps.block and last_block
select max(length(regexp_replace(lpad(block::text, 40, '1'), '[0-9]', '', 'g'))), max(extract(hour from block_time)), sum(tx_index) from events
select sum(n) over (order by k range 11 preceding) from (select extract(year from time) * 12 + extract(month from time) as k, count(*) as n from blocks group by 1) m
select block - block % 100000, sum(extract(hour from time - before)) from (select block, time, lag(time) over (order by block) as before from blocks) t group by 1
select fund from funds where from_block > (select max(block) - 100 from blocks)
