-- One query a line. None sets an upper limit of its own, so its rows end at the bound.

-- Grouping and ordering
select extract(year from time) || '-Q' || extract(quarter from time), count(*) from blocks group by 1 order by 1
select to_char(time, 'Mon YYYY'), block / 100, count(*) from blocks group by rollup (1, 2)
select block::text, sum(committed_events) over (partition by to_char(time, 'DD/MM/YYYY') order by block) from blocks order by 1
select date_trunc('day', time), count(*) from blocks group by 1 having count(*) > 10 and sum(committed_events) < 999999
select token from transfers group by token having count(distinct block_time::date) > 3
select * from (select token, row_number() over (partition by token order by block desc) as n from transfers) t where n <= 9999

-- The hour
select h, count(block) from generate_series(0, 23) t(h) left join blocks on extract(hour from time) = h group by h

-- Lower limits, and rows that are left out
select count(*) from blocks where block >= 511 and time > '2025-01-01' and extract(year from time) >= 2025
select count(*) from blocks where block <> 9999 and block not in (9999)
select count(*) from blocks where to_char(time at time zone 'Asia/Tokyo', 'DD/MM/YYYY') not in ('25/12/2025', '29/02/2024')
select to_char(time, 'Mon YYYY'), count(*) from blocks group by 1 having to_char(time, 'Mon YYYY') <> 'Nov 2025'
select count(*) from (select block_time from transfers union all select block_time from approvals) t where to_char(block_time, 'Mon YYYY') <> 'Nov 2025'
select count(*) from blocks where block <= 400 and extract(year from time) <> 2026
select count(*) from blocks where committed_events < 9999
select count(*) from funds where from_block < 9999
select count(*) from gaps where block > 9999

-- Limits that come from data
select count(*) from transfers join funds on wallet = recipient and block >= from_block and (to_block is null or block < to_block)
select count(*) from blocks where block <= coalesce(null, block) and time <= case when null::timestamptz is null then time else null end
select count(*) from (select block, min(block) over (partition by token) as first from transfers) t where block = first
select count(*) from blocks where block > (select max(block) - 100 from blocks)
select count(*) from blocks where time >= (select max(time) from blocks) - interval '1 day'
select * from (select block, row_number() over (order by block desc) as n from blocks) t where n <= 9999
select * from (select block, row_number() over (partition by token order by block) as n from transfers) t where n = 1
select * from (select count(*) over (order by block rows 9 preceding) as n from blocks) t where n < 9999
select to_char(time, 'Mon YYYY'), count(*) from blocks group by 1 union all select 'Total', count(*) from blocks union all select null, 0
select count(*) from blocks where block not in (select block from transfers)
with recursive hop(wallet, block, depth) as (select recipient, block, 1 from transfers where block = 10 union select t.recipient, t.block, depth + 1 from hop join transfers t on t.sender = hop.wallet and t.block > hop.block where depth < 3) select count(*) from hop
with recursive hop(wallet, block, depth) as (select wallet, 0::bigint, 1 from funds union select t.recipient, t.block, depth + 1 from hop join transfers t on t.sender = hop.wallet and t.block > hop.block where depth < 3) select count(*) from hop

-- Time grains of Superset, Metabase, Grafana and Tableau
SELECT DATE_TRUNC('hour', block_time) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM block_time) / 5), count(*) FROM transfers GROUP BY 1 ORDER BY 1 LIMIT 10000
SELECT DATE_TRUNC('minute', block_time) + INTERVAL '30 seconds' * FLOOR(EXTRACT(SECOND FROM block_time) / 30), count(*) FROM transfers GROUP BY 1
SELECT DATE_TRUNC('week', block_time + interval '1 day') - interval '1 day', DATE_TRUNC('quarter', block_time), sum(amount) FROM transfers GROUP BY 1, 2
SELECT CAST((DATE_TRUNC('week', ("public"."blocks"."time" + INTERVAL '1 day')) + INTERVAL '-1 day') AS date), COUNT(*) FROM "public"."blocks" GROUP BY 1 ORDER BY 1 ASC
SELECT CAST(CEIL((CAST(extract(doy from DATE_TRUNC('week', "time")) AS integer) / 7.0)) AS integer), COUNT(*) FROM "public"."blocks" GROUP BY 1
SELECT (FLOOR((("public"."transfers"."block" - 0.0) / 75.0)) * 75.0) + 0.0, COUNT(*) FROM "public"."transfers" GROUP BY 1
SELECT floor(extract(epoch from block_time)/300)*300 AS "time", token AS metric, sum(amount) FROM transfers GROUP BY 1, 2 ORDER BY 1
SELECT to_timestamp(floor(extract(epoch from block_time) / 3600) * 3600), date_bin('15 minutes', block_time, '2025-01-01'), count(*) FROM transfers GROUP BY 1, 2
SELECT to_timestamp(floor(date_part('epoch', block_time) / 300) * 300), round(block / 100::float8), date_part('year', block_time), count(*) FROM transfers GROUP BY 1, 2, 3
SELECT (DATE_TRUNC('DAY', CAST(time AS TIMESTAMP)) + (-EXTRACT(DOW FROM time) * INTERVAL '1 DAY')), COUNT(1) FROM blocks GROUP BY 1
SELECT ((CAST(TRUNC(EXTRACT(YEAR FROM time)) AS INTEGER) * 100) + CAST(TRUNC(EXTRACT(MONTH FROM time)) AS INTEGER)), COUNT(1) FROM blocks GROUP BY 1

-- Buckets, pages, running totals and the latest rows
select (date_trunc('month', block_time) + interval '1 month' - interval '1 day')::date, (block_time at time zone 'Europe/London')::date, sum(amount) from transfers group by 1, 2
select * from transfers order by block desc, tx_index desc, event_index desc limit 20
select * from transfers where (block, tx_index, event_index) > (400, 3, 1) order by block, tx_index, event_index limit 20
select count(*) from transfers where block > (select max(block) - 10000 from blocks)
with tip as (select max(block) as last, max(time) as at from blocks) select count(*) from transfers, tip where block > last - 10000 and block_time >= at - interval '30 days'
select day, sum(total) over (order by day), avg(total) over (order by day rows 6 preceding), total - lag(total) over (order by day) from (select block_time::date as day, sum(amount) as total from transfers group by 1) d
select * from (select token, rank() over (order by sum(amount) desc) as n from transfers group by 1) t where n <= 10
select date_trunc('day', b.time), sum(amount) from transfers t join blocks b on b.block = t.block group by 1
select fund, sum(amount) from transfers join funds on wallet = recipient and block >= from_block and block <= coalesce(to_block, (select max(block) from blocks)) group by 1
select count(*) from blocks, gaps where blocks.block between gaps.block and last_block
select fund from funds where from_block > (select max(block) - 100 from blocks)

-- A row's number is a count of rows, which no check can tell from a page
select * from (select block, row_number() over (order by block) as n from blocks) t where n = 3000
select * from (select block, row_number() over () as n from blocks) t where n = 3000
select date_trunc('month', time), dense_rank() over (order by date_trunc('month', time)) from blocks order by 2
select * from (select block, count(*) over (order by block) as n from blocks) t where n = 3000
select * from (select block, sum(1) over (order by time) as n from blocks) t where n = 3000
with a as (select block, row_number() over (order by block) as n from blocks) select count(*) from a, a b where b.n = a.n + 1

-- Listed forms, with no other beside them
select count(*) from blocks where date_part('hour', time at time zone 'Asia/Tokyo') between 9 and 17
select count(*) from blocks where to_char(time, 'Mon YYYY') not in ('Jan 2025', 'Aug 2015') and block / 100 <> 1 and time::date <> '2025-12-25'
select count(*) from blocks where time > (select max(time) + interval '-1 day' from blocks)
select count(*) from (select block from transfers group by 1) t full join (select block from approvals group by 1) a using (block) where block >= 9
select block / 1000 * 1000, block - block % 100, floor(block / 100.0), tx_hash || ':' || block, concat_ws('-', block, tx_index) from transfers
select token, max(block_time) - min(block_time), min(case when amount > 5 then block end), count(distinct (block, tx_index)) from transfers group by 1
select md5(string_agg(tx_hash::text, '' order by block, tx_index, event_index)), cardinality(array_agg(amount order by block_time)) from transfers
select token, string_agg(block::text, ',' order by block), array_agg(block order by block) from transfers group by 1
