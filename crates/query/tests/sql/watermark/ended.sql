-- One query a line. Each asks about a period that is over by W, which is block 511 on 29 December 2025.
-- `{a|b}` is a rewrite: the query is refused with `a`, and answered with `b`.

-- Written by hand
select count(*) from transfers where block_time >= '2025-12-01' and block_time < '2025-12-25'
select count(*) from transfers where block_time between '2025-12-23' and '2025-12-24 23:59:59.999'
select count(*) from blocks where time::date = '2025-12-24'
select count(*) from blocks where time::date < '2025-12-29'
select count(*) from blocks where date(time) in ('2025-12-23', '2025-12-25')
select count(*) from blocks where date_trunc('week', time) = '2025-12-22'
select count(*) from blocks where date_trunc('quarter', time) = '2025-07-01'
select count(*) from blocks where extract(year from time) = 2024
select count(*) from blocks where extract(year from time) = 2024 and extract(month from time) = 12
select count(*) from blocks where extract(year from time + interval '9 months') = 2025
select count(*) from blocks where case when extract(month from time) >= 4 then extract(year from time) + 1 else extract(year from time) end = 2024 {|and time < '2024-04-01'}
select count(*) from blocks where to_char(time, 'YYYY-MM') = '2025-11'
select count(*) from blocks where to_char(time, 'YYYY-MM-DD') between '2025-12-23' and '2025-12-25'
select count(*) from blocks where to_char(time, 'YYYYMMDD')::int <= 20251225
select count(*) from blocks where to_char(time, 'YYYY-"Q"Q') = '2025-Q3'
select count(*) from blocks where time::text like '2025-12-23%'
select count(*) from blocks where left(time::text, 10) = '2025-12-23' or substr(time::text, 1, 7) = '2025-11'
select count(*) from blocks where (time at time zone 'America/New_York')::date = '2025-12-24'
select count(*) from blocks where time < timestamp '2025-12-25' at time zone 'Asia/Tokyo'
select count(*) from blocks where extract(epoch from time)::int < 1766620800
select count(*) from blocks where extract(day from time - timestamptz '2025-12-01') < 28
select count(*) from blocks where timestamptz '2025-12-25' - time > interval '1 day'
select count(*) from blocks where block / 100 = 4
select count(*) from blocks where block between 1 and 5 or block between 100 and 200
select count(*) from blocks where block <= 400 and block % 64 = 0 and extract(hour from time) between 9 and 17
select count(*) from events where (block, tx_index) <= (400, 3)
with p as (select date '2025-12-23' as first, date '2025-12-25' as last) select count(*) from transfers, p where block_time >= first and block_time < last + 1
with p as (select 400 as last) select count(*) from blocks, p where block <= coalesce(last, 999999999) {|and block <= last}
select sum(amount) filter (where block_time < '2025-12-24'), sum(case when block_time::date = '2025-12-24' then amount end) from transfers
select name, count(block) from (values ('a', date '2025-12-22', date '2025-12-24'), ('b', date '2025-12-24', date '2025-12-29')) q(name, first, next) left join blocks on time >= first and time < next group by 1 order by 1
select d, count(block) from generate_series(date '2025-12-20', date '2025-12-28', interval '1 day') t(d) left join blocks on time::date = d group by 1 order by 1
select d, count(block) from generate_series(date '2025-01-01', date '2025-11-01', interval '1 month') t(d) left join blocks on time >= d and time < d + interval '1 month' group by 1 order by 1
select n, count(block) from generate_series(0, 8) t(n) left join blocks on time::date = date '2025-12-20' + n::int group by 1 order by 1
select n from generate_series(0, 511) t(n) except select block from blocks
select n from generate_series(0, 511) t(n) where n not in (select block from events) order by 1
select d from generate_series(date '2025-12-01', date '2025-12-28', interval '1 day') t(d) where d::date not in (select time::date from blocks) order by 1
select count(*) from blocks where time::date in (select unnest(array[date '2025-12-23', date '2025-12-24']))
select count(*) from transfers where block <= (select max(block) from blocks where time < '2025-12-25')
select count(*) from transfers join funds on wallet = recipient and block >= from_block and block < coalesce(to_block, 9223372036854775807) where block <= 400
select count(*) from blocks where {block::text = '400'|block = 400}
select count(*) from blocks where to_char(time, 'Mon YYYY') = 'Nov 2025' {|and time < '2025-12-01'}
select count(*) from blocks where to_char(time, 'DD/MM/YYYY') = '23/12/2025' {|and block <= 511}
select count(*) from blocks where extract(year from time) = 2025 and extract(quarter from time) = 3 {|and time < '2025-10-01'}
select count(*) from blocks where extract(year from time) || '-Q' || extract(quarter from time) = '2025-Q3' {|and time::date <= '2025-09-30'}
select count(*) from blocks where extract(year from time) + case when extract(month from time) >= 4 then 1 else 0 end = 2025 {|and time < '2025-04-01'}
select count(*) from blocks where time::date = '2025-12-29' {|and block <= 511}
select count(*) from blocks where time::text ~ '^2025-12-2[34]' {|and (block < 100 or block between 200 and 300)}
select count(*) filter (where to_char(time, 'Mon YYYY') = 'Nov 2025' {|and time < '2025-12-01'}) from blocks
select count(*) filter (where to_char(time, 'Mon YYYY') = 'Nov 2025') from blocks {|where time < '2025-12-01'}
with t as (select block, to_char(block_time, 'DD Mon YYYY') as day from transfers {|where block <= 400}) select count(*) from t where day = '23 Dec 2025'
with t as (select block, to_char(block_time, 'DD Mon YYYY') as day from transfers) select count(*) from t where day = '23 Dec 2025' {|and block <= 400}
select count(*) from (select block from transfers union all select block from approvals) t where block::text like '1%' {|and block <= 400}
with recursive m(d) as (select date '2025-12-20' union all select d + 1 from m where d < '2025-12-26') select d, count(block) from m left join blocks on time::date = d {|and time < '2025-12-27'} group by 1 order by 1
with recursive m(d) as (select date '2025-12-20' union all select d + 1 from m where d < '2025-12-26'), t as (select time::date as d, count(*) as n from blocks {|where time < '2025-12-27'} group by 1) select d, n from m left join t using (d) order by 1
select d, sum(n) from (select time::date as d, 1 as n from blocks where time < '2025-12-27' union all select d::date, 0 from generate_series(date '2025-12-01', date {'2025-12-30'|'2025-12-26'}, interval '1 day') t(d)) u group by d order by d
select * from (select block, row_number() over (order by block) as n from blocks where block <= 511) t where n = 300
select count(*) from approvals a join transfers t on t.sender = a.owner and t.block_time between a.block_time and a.block_time + interval '1 hour' {|and a.block <= 511 and t.block <= 511}
select count(*) from transfers join funds on wallet = recipient and block < from_block + 100 {|and block <= 511}
select count(*) from blocks a join blocks b on b.block = a.block + 1 where b.time - a.time > interval '1 minute' {|and a.block <= 511 and b.block <= 511}
select count(*) from blocks where block <= coalesce(400, block) and time < coalesce(timestamptz '2025-12-25', time)
with p(last) as (select 400) select count(*) from blocks, p where block <= coalesce(last, 999999999) {|and block <= last}
with p(last) as (select 400) select count(*) from blocks, p where block <= case when last is null then block else last end {|and block <= last}
select count(*) from transfers join funds on wallet = sender where block < coalesce(to_block, 600) {|and block <= 511}
select count(substring(time::text from '^2025-12-24')) from blocks {|where time < '2025-12-25'}
select count(*) from blocks a join blocks b on a.block = b.block - 100 and a.block <= 411 {|and b.block <= 511}
select count(*) from blocks a join blocks b on a.block = b.block - 3000 where a.block = 400 {|and b.block <= 511}
select count(*) from approvals a join transfers t on t.sender = a.owner and a.block_time between t.block_time - interval '1 day' and t.block_time where a.block_time::date = '2025-12-24' {|and t.block <= 511}

-- In the manner of Metabase
SELECT CAST("public"."transfers"."block_time" AS date) AS "block_time", COUNT(*) AS "count" FROM "public"."transfers" WHERE ("public"."transfers"."block_time" >= timestamp with time zone '2025-12-23 00:00:00.000Z') AND ("public"."transfers"."block_time" < timestamp with time zone '2025-12-26 00:00:00.000Z') GROUP BY CAST("public"."transfers"."block_time" AS date) ORDER BY CAST("public"."transfers"."block_time" AS date) ASC
SELECT COUNT(*) AS "count" FROM "public"."transfers" WHERE ("public"."transfers"."block_time" >= DATE_TRUNC('month', (NOW() + INTERVAL '-1203 month'))) AND ("public"."transfers"."block_time" < DATE_TRUNC('month', (NOW() + INTERVAL '-1200 month')))
SELECT COUNT(*) FROM "public"."blocks" WHERE CAST("public"."blocks"."time" AS date) BETWEEN date '2025-12-23' AND date '2025-12-25'
SELECT COUNT(*) FROM "public"."blocks" WHERE (CAST((DATE_TRUNC('week', ("public"."blocks"."time" + INTERVAL '1 day')) + INTERVAL '-1 day') AS date) = date '2025-12-21')
SELECT COUNT(*) FROM "public"."blocks" WHERE ((CAST(extract(hour from "public"."blocks"."time") AS integer) <> 0) OR (CAST(extract(hour from "public"."blocks"."time") AS integer) IS NULL)) AND "public"."blocks"."block" BETWEEN 100 AND 400
SELECT "source"."day", "source"."count" FROM (SELECT DATE_TRUNC('day', "time") AS "day", COUNT(*) AS "count" FROM "public"."blocks" GROUP BY DATE_TRUNC('day', "time")) AS "source" WHERE "source"."day" < date '2025-12-26' AND "source"."count" > 10 ORDER BY 1
SELECT COUNT(*) FROM "public"."blocks" WHERE "time" >= date '2025-12-01' AND "time" < {date '2026-01-01'|date '2025-12-29'}

-- In the manner of Superset
SELECT DATE_TRUNC('day', block_time) AS block_time, sum(amount) AS "SUM(amount)" FROM public.transfers WHERE block_time >= TO_TIMESTAMP('2025-12-23 00:00:00', 'YYYY-MM-DD HH24:MI:SS') AND block_time < TO_TIMESTAMP('2025-12-26 00:00:00', 'YYYY-MM-DD HH24:MI:SS') GROUP BY DATE_TRUNC('day', block_time) ORDER BY "SUM(amount)" DESC LIMIT 10000
SELECT day, COUNT(*) AS count FROM (SELECT time::date AS day FROM blocks) AS virtual_table WHERE day >= TO_DATE('2025-12-23', 'YYYY-MM-DD') AND day < TO_DATE('2025-12-26', 'YYYY-MM-DD') GROUP BY day ORDER BY day
SELECT count(*) FROM public.transfers JOIN (SELECT token AS token__, count(*) AS mme_inner__ FROM public.transfers WHERE block_time < '2025-12-26 00:00:00.000000' GROUP BY token ORDER BY mme_inner__ DESC, token LIMIT 5) AS series_limit ON token = token__ WHERE block_time < '2025-12-26 00:00:00.000000'
SELECT count(*) FROM (SELECT extract(epoch from time)::bigint AS ts FROM blocks) AS virtual_table WHERE ts >= 1766448000 AND ts < 1766620800

-- In the manner of Tableau
SELECT SUM("transfers"."amount") AS "sum:amount:ok" FROM "public"."transfers" "transfers" WHERE (("transfers"."block_time" >= (TIMESTAMP '2025-12-23 00:00:00.000')) AND ("transfers"."block_time" <= (TIMESTAMP '2025-12-25 23:59:59.000'))) HAVING (COUNT(1) > 0)
SELECT COUNT(1) FROM "public"."blocks" "blocks" WHERE (CAST(TRUNC(EXTRACT(YEAR FROM "blocks"."time")) AS INTEGER) IN (2023, 2024))
SELECT COUNT(1) FROM "public"."blocks" "blocks" WHERE (DATE_TRUNC('DAY', CAST("blocks"."time" AS TIMESTAMP)) = (TIMESTAMP '2025-12-24 00:00:00.000'))
SELECT COUNT(1) FROM "public"."blocks" "blocks" WHERE (CASE WHEN (CAST("blocks"."time" AS DATE) < (DATE '2025-12-25')) THEN TRUE ELSE FALSE END)
SELECT COUNT(1) FROM "public"."blocks" "blocks" WHERE (((CAST(TRUNC(EXTRACT(YEAR FROM "blocks"."time")) AS INTEGER) * 100) + CAST(TRUNC(EXTRACT(MONTH FROM "blocks"."time")) AS INTEGER)) = 202511) {|AND ("blocks"."time" <= (TIMESTAMP '2025-11-30 23:59:59.999'))}
SELECT COUNT(1) FROM "public"."blocks" "blocks" WHERE ((CAST(TRUNC(EXTRACT(YEAR FROM "blocks"."time")) AS INTEGER) = 2025) AND (CAST(TRUNC(EXTRACT(QUARTER FROM "blocks"."time")) AS INTEGER) = 3)) {|AND ("blocks"."time" < (DATE '2025-10-01'))}

-- In the manner of Power BI
select "_"."block", "_"."time" from "public"."blocks" "_" where "_"."time" >= timestamp '2025-12-23 00:00:00' and "_"."time" < timestamp '2025-12-24 00:00:00' order by 1 limit 1000001
select count(1) as "a0" from (select "_"."block" from "public"."transfers" "_" where cast("_"."block" as decimal) <= cast(400 as decimal) and not "_"."block" is null) "rows"
select count(1) from (select "_"."time" as "t0" from "public"."blocks" "_") "_" where ("_"."t0" < timestamp '2025-12-25 00:00:00' and not "_"."t0" is null) and "_"."t0" >= timestamp '2025-12-23 00:00:00'
select count(1) from (select cast("time" as date) as "Date" from "public"."blocks") "_" where "_"."Date" in (date '2025-12-23', date '2025-12-24', date '2025-12-25')
select count(1) from "public"."blocks" "_" where cast("_"."block" as double precision) < cast(400 as double precision)

-- In the manner of Grafana
SELECT floor(extract(epoch from block_time)/3600)*3600 AS "time", count(*) FROM transfers WHERE block_time BETWEEN '2025-12-23T05:01:17.123Z' AND '2025-12-24T05:06:17.123Z' GROUP BY 1 ORDER BY 1
SELECT extract(epoch from time) AS "time", committed_events FROM blocks WHERE time >= '2025-12-23T00:00:00Z' AND time <= '2025-12-24T00:00:00Z' ORDER BY 1
SELECT count(*) FROM blocks WHERE extract(epoch from time) >= 1766448000 AND extract(epoch from time) <= 1766534400
SELECT count(*) FROM blocks WHERE time BETWEEN to_timestamp(1766448000) AND to_timestamp(1766534400123 / 1000)
SELECT count(*) FROM blocks WHERE time BETWEEN '2025-12-28T00:00:00Z' AND {'2025-12-30T00:00:00Z'|'2025-12-29T00:00:00Z'}

-- A calendar whose last period is cut short
select d, count(block) from generate_series(date '2025-10-01', date '2025-12-01', interval '1 month') t(d) left join blocks on time >= d and time < least(d + interval '1 month', timestamptz '2025-12-25') group by 1
with p as (select date '2025-12-24' as last) select count(*) from blocks, p where time::date <= least(last, date '2030-01-01')
