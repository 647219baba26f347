//! A column of a user's own table that was only guessed to be text.

use crate::fixture::*;
use query::{Ask, Extra, QueryError};
use serde_json::{Value, json};

/// The table `t`, whose `month` is in doubt unless it `is_stated`.
async fn ask(cluster: &Cluster, sql: &str, is_stated: bool) -> Result<Value, QueryError> {
    let columns = [
        ("month", "text", ["Sep 2025", "Dec 2025"]),
        ("desk", "text", ["Oak", "Elm"]),
        ("price", "numeric", ["1", "2"]),
    ];
    let mut table = Extra::of_texts("t", columns.into_iter().map(|it| (it.0, it.1, it.2.into_iter().map(Some))))?;
    if !is_stated {
        table.doubt_order("month", "Sep 2025");
    }
    let (view, user) = (ledger::Ledger::view(&*cluster.ledger), user(None));
    Ok(to_json(cluster.engine().sql(view, sql, Ask::default(), &user, vec![table]).await?).await?["rows"].take())
}

const ORDERING: &str = "select price from t order by month desc limit 1
select * from t order by 1
select month as m from t order by m
select price from t order by desk, month
select distinct month from t order by month
select month, count(*) from t group by month order by month
select month, count(*) from t group by rollup (desk, month) order by 1
select price from t where month < 'Oct 2025'
select price from t where 'Oct 2025' >= month
select price from t where month between 'A' and 'E'
select price from t where month not between 'A' and 'E'
select price from t where 'E' between month and 'Z'
select price from t where (price, month) > (1, 'A')
select price from t where month > all (select desk from t)
select price from t where desk > any (select month from t)
select price from t where month > any (array['A', 'B'])
select price from t where 'E' < all (array[month])
select count(*) from t a join t b on a.month < b.month
select case when month > 'E' then 1 end from t
select count(*) filter (where month > 'E') from t
select count(*) from t group by month > 'E'
select desk from t group by desk having max(month) = 'x'
select min(month) from t
select max(month) from t
select max(distinct month) from t
select max(month) over () from t
select greatest(month, 'E') from t
select least('E', month) from t
select percentile_disc(0.5) within group (order by month) from t
select mode() within group (order by month) from t
select string_agg(desk, ',' order by month) from t
select array_agg(price order by month) from t
select array_agg(distinct month) from t
select string_agg(distinct month, ',') from t
select row_number() over (order by month) from t
select lag(price) over w from t window w as (partition by desk order by month)
select sum(price) over (order by month rows unbounded preceding) from t
select distinct on (desk) price from t order by desk, month desc
select distinct on (month) price from t order by month
select max(m) from (select distinct on (desk) month as m from t) s
select max(a) from t as u(a, b, c)
select max(m) from (select month from t) s(m)
with a as (select month as m from t), b as (select m as n from a) select max(n) from b
with t as (select month as desk from t) select max(desk) from t
select desk from t union all select month from t order by 1
select max(m) from (select 'x' as m union select month from t) s
select month from t intersect select month from t order by 1
select month from t except select desk from t order by 1
select max(month) from t join t u using (month)
select max(month) from (select 'x' as month) s full join t using (month)
select max(month) from (select 'Sep 2025' as month) s join t using (month)
select max(month) from (select 'Sep 2025' as month) s left join t using (month)
select max(month) from t right join (select 'Sep 2025' as month) s using (month)
select month from (select 'Sep 2025' as month) s natural join t order by month
select max(month) from (select 'x' as month) r full join (select 'y' as month) s using (month) join t using (month)
select 'Sep 2025' intersect select month from t order by 1
select desk from t intersect all select month from t order by 1
select max(b) from (select desk, desk as d from t intersect select desk, month from t) s(a, b)
select max(u.month) from t left join t u on t.price = u.price
select max(lower(month)) from t
select max(month::text) from t
select max(month::varchar(3)) from t
select max(desk || month) from t
select max(substring(month from 5)) from t
select max(trim(month)) from t
select max(split_part(month, ' ', 1)) from t
select max((regexp_match(month, '(.*)'))[1]) from t
select max(coalesce(nullif(desk, desk), month)) from t
select max(case when price > 0 then month else 'x' end) from t
select max((array[month])[1]) from t
select max(m) from (select unnest(array[month]) as m from t) s
select max(m) from (select unnest(array_agg(month order by price)) as m from t) s
select max(m) from (select string_agg(month, ',' order by price) as m from t group by desk) s
select max(m) from (select lag(month) over (order by price) as m from t) s
select max(m) from (select first_value(month) over (order by price) as m from t) s
select max(m) from t, lateral (select month as m) s
select max(m) from t, lateral (select u.month as m from t u where u.price = t.price) s
select (select month from t u where u.price = t.price) as m from t order by m
select (select price from t u where u.desk = t.desk order by month limit 1) from t
select price from t where exists (select 1 from t u where u.price = t.price and u.desk < t.month)
select price from t where month = (select max(month) from t)
select price from t where price in (select price from t order by month limit 1)
with recursive r(n, m) as (select 1, month from t union all select n + 1, m from r where n < 2 and m < 'E') select n from r
with recursive r(n, a, b) as (select 1, month, desk from t union all select n + 1, b, a from r where n < 3) select max(b) from r
explain select max(month) from t";

#[tokio::test]
async fn it_is_ordered_in_no_way_until_its_type_is_stated() {
    let (cluster, mut faults) = (Cluster::new().await, Vec::new());
    for sql in ORDERING.lines() {
        // The first answer must leave no plan behind that serves the second.
        let (stated, guessed) = (ask(&cluster, sql, true).await, ask(&cluster, sql, false).await);
        let is_refused =
            guessed.as_ref().is_err_and(|it| it.code() == "invalid" && it.to_string().contains("month::text"));
        if stated.is_err() || !is_refused {
            faults.push(format!("{sql}: {stated:?} and {guessed:?}"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

const HARMLESS: &str = "select * from t order by price
select month from t order by desk limit 1
select price from t where month = 'Sep 2025' or month <> 'Dec 2025'
select price from t where month in ('Sep 2025', 'x') and month like 'S%' and month is distinct from 'x'
select price from t where month = any (select month from t) and month <> all (array['x']) order by 1
select price from t where month = all (array['Sep 2025'])
select count(*) from t a join t b using (month)
select max(desk) from (select 'Sep 2025' as month) s join t using (month)
select max(a) from (select desk, desk as d from t intersect select desk, month from t) s(a, b)
select desk from t except select month from t order by 1
select count(*) from t a join t b on a.month = b.month and a.price <= b.price
select month, sum(price) from t group by month order by 2
select month, sum(price) from t group by rollup (month) order by grouping(month), 2
select count(distinct month), max(desk) from t
select count(*) from (select distinct month from t) s
select count(*) from (select distinct on (month) price from t) s
select count(*) from (select month from t union select month from t) s
select count(*) from (select month from t intersect all select month from t) s
select sum(price) over (partition by month order by price) from t order by 1
select max(d) from (select first_value(desk) over (partition by month) as d from t) s
select string_agg(month, ',' order by price) from t
select max(desk) filter (where month = 'Sep 2025') from t
select max(case month when 'Sep 2025' then 'b' else 'a' end) from t
select max(length(month)), max(right(month, 4)::integer), max(right(month, 4)::numeric) from t
select price from t order by (right(month, 4) || '-01-01')::date, price
select max(month) from (select desk as month from t) t
with t as (select desk as month from t) select max(month) from t
select max(b) from (select month, desk from t union all select month, desk from t) s(a, b)
with recursive t(n, month) as (select 1, 'a' union all select n + 1, month from t where n < 2) select max(month) from t
select (select month from t u where u.desk = t.desk order by price desc limit 1) from t order by price";

#[tokio::test]
async fn it_can_be_shown_compared_grouped_and_converted() {
    let (cluster, mut faults) = (Cluster::new().await, Vec::new());
    for sql in HARMLESS.lines() {
        let (stated, guessed) = (ask(&cluster, sql, true).await, ask(&cluster, sql, false).await);
        if stated.is_err() || stated != guessed {
            faults.push(format!("{sql}: {stated:?} and {guessed:?}"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
    let latest = "select desk from t order by to_date(month, 'Mon YYYY') desc limit 1";
    assert_eq!(ask(&cluster, latest, false).await, Ok(json!([["Elm"]])));
}
