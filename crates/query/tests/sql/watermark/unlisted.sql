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
with a as (select block, row_number() over (order by block) as n from blocks) select count(*) from a, a b where b.n = a.n + 1
select 'last', max(block) from blocks union all select 'rows', count(*) from events union all select 'twice', 2 * count(*) from funds
select count(*) from (select block - lag(block, 1, 0) over (order by block) as step from blocks) t where step > 9999
select token from transfers group by token having max(block_time) - min(block_time) > interval '400 days'
select max(block) + 1 = count(*) from blocks
