//! Random queries that count on an order, or must not. Their pages add up, and all runs agree, locally and scattered.
//!
//! `LEDGERPROOF_TEST_SEEDS=1000..9000` tries other queries.

mod guessed_text;

use crate::balances::with_balances;
use crate::fixture::*;
use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SEEDS: &str = "0..20";
const QUERIES_AT_ONCE: usize = 4;
const PAGES: usize = 3;

/// Each gives a number `n`, an address `a` and a time `t`. `$B` is a block.
const TABLES: [&str; 21] = [
    "select block n, sender a, block_time t from transfers where block between $B and $B + 3",
    "select -tx_index n, recipient a, block_time t from transfers where block between $B and $B + 3",
    "select event_index n, token a, block_time t from transfers where block % 97 = $B % 97 and tx_index < 3",
    "select tx_index n, owner a, block_time t from approvals where block % 64 = $B % 64",
    "select committed_events n, null::address a, time t from blocks where block % 16 = $B % 16",
    "select n, null::address a, $TIME t from (values (7), (null), (2), (9), (2), (-1)) v(n)",
    "select n, null::address a, $TIME t from generate_series(40, 1, -3) s(n)",
    "select n, wallet a, $TIME t from (select length(fund)::bigint n, wallet from funds) f",
    "select n, token a, $TIME t from (select length(fund)::bigint n, token from fund_balances(null)) b",
    "select n, token a, $TIME t from (select block n, token from fund_balances('alpha', 5, 9, 7)) b",
    "select n, wallet a, $TIME t from (select block n, wallet from wallet_balances('fund-1', 5, 9)) b",
    "select n, token a, $TIME t from (select closing::bigint n, token from statement(null, $B, null)) b",
    "select n, token a, $TIME t from (select tx_index n, token from movements(null)) b",
    "select n, token a, $TIME t from (select tx_index n, token from movements('beta')) b",
    "select n, token a, $TIME t from (select amount::bigint n, token from holdings('alpha')) b",
    "select 0::bigint n, token a, null::timestamptz t from fund_balances(null)",
    "select block n, token a, null::timestamptz t from wallet_balances(null)",
    "select n, null::address a, $TIME t from unnest(array[4, 1, null, 4, 3]) u(n)",
    "select unnest(array[tx_index, 9, -block]) n, token a, block_time t from transfers where block = $B",
    "with recursive r(n) as (select 30 union all select n - 7 from r where n > 0)
        select n, null::address a, $TIME t from r",
    "with recursive r(n, a, depth) as (select block, token, 0 from fund_balances(null) union all
        select n + 1, a, depth + 1 from (select * from r limit 5) f where depth < 2) select n, a, $TIME t from r",
];
const TIME: &str = "timestamptz '2025-03-01 00:00Z' + n * interval '7 hours'";

/// Each makes such rows of others, which stand for `$ROWS`.
const STEPS: [&str; 32] = [
    "($ROWS) union all ($ROWS)",
    "($ROWS) union all ($ROWS) union all ($ROWS)",
    "($ROWS order by $KEY) union all ($ROWS order by $KEY desc limit $FEW)",
    "($ROWS) union ($ROWS)",
    "($ROWS) except all ($ROWS)",
    "$ROWS order by $KEY",
    "$ROWS order by $KEY desc nulls last, $KEY",
    "$ROWS order by $KEY limit $FEW",
    "$ROWS limit $FEW offset 3",
    "$ROWS offset $FEW",
    "$ROWS order by $KEY desc offset 0",
    "$ROWS order by $KEY limit all offset 1 + 1",
    "($ROWS) intersect all ($ROWS)",
    "select distinct n / 2 n, a, t from ($ROWS) x",
    "with c as ($ROWS limit $FEW) select * from c union all select * from c",
    "select unnest(array[n, 3, -n]) n, a, t from ($ROWS) x",
    "select unnest(array_agg(n order by $KEY desc, n)) n, a, min(t) t from ($ROWS) x group by a",
    "select x.n, y.a, y.t from ($ROWS limit $FEW) x full join ($ROWS limit $FEW) y on x.n = y.n",
    "select sum(n) over (rows 2 preceding)::bigint n, a, t from ($ROWS) x",
    "$ROWS where n % 3 <> 1",
    "select max(n) n, a, min(t) t from ($ROWS) x group by a",
    "select count(*) n, a, t from ($ROWS) x group by rollup (a, t)",
    "select distinct on (a) * from ($ROWS) x",
    "select distinct on (n % 4) * from ($ROWS) x order by n % 4, $KEY desc",
    "select row_number() over () n, a, t from ($ROWS) x",
    "select lag(n) over (partition by a order by $KEY) n, a, t from ($ROWS) x",
    "select x.n, y.a, y.t from ($ROWS limit $FEW) x left join ($ROWS limit $FEW) y on x.n % 5 = y.n % 5",
    "$ROWS where n in (select n from ($ROWS limit $FEW) y) or a is not null",
    "select x.n + c n, a, t from ($ROWS) x left join lateral (select count(*) c from blocks where block = x.n) y on true",
    "select y.n, x.a, y.t from ($ROWS limit $FEW) x, lateral (select * from ($ROWS limit $FEW) y where y.n >= x.n) y",
    "select (select max(y.n) from ($ROWS) y where y.a = x.a) n, a, t from ($ROWS) x",
    "select * from ($ROWS) x where not exists (select from ($ROWS limit $FEW) y where y.n = x.n + 1)",
];

/// Some rise with their column, some fall, and some come round again.
const KEYS: [&str; 14] = [
    "n",
    "a",
    "t",
    "-n",
    "n % 3",
    "n > 5",
    "(n > 5 and null)",
    "n::float8",
    "t::time",
    "t::date",
    "date_trunc('hour', t)::time",
    "t + interval '1 month'",
    "t - timestamptz '2025-12-25 00:00Z'",
    "extract(hour from t)",
];

struct Writer(StdRng);

impl Writer {
    /// A query to which any clause can be added.
    fn rows(&mut self, depth: u32) -> String {
        let form = *if depth == 0 { &TABLES[..] } else { &STEPS }.choose(&mut self.0).unwrap();
        format!("select * from ({}) x", self.filled(form, depth.saturating_sub(1)))
    }

    fn filled(&mut self, form: &str, depth: u32) -> String {
        let block = self.0.random_range(0..W - 3).to_string();
        let form = form.replace("$B", &block).replace("$TIME", TIME);
        let mut parts = form.split('$');
        let start = parts.next().unwrap().to_owned();
        parts.fold(start, |sql, part| {
            let (name, rest) = part.split_at(part.find(|it: char| !it.is_ascii_uppercase()).unwrap_or(part.len()));
            let made = match name {
                "ROWS" => {
                    let depth = self.0.random_range(0..=depth);
                    self.rows(depth)
                }
                "KEY" => KEYS.choose(&mut self.0).unwrap().to_string(),
                _ => self.0.random_range(1..30).to_string(),
            };
            sql + &made + rest
        })
    }
}

/// One that runs queries on the node that is asked, and one that scatters them.
struct Clusters([Cluster; 2]);

impl Clusters {
    /// The rows, sorted, if two runs on each agree.
    async fn rows(&self, sql: &str) -> Result<Vec<String>, String> {
        let mut runs = Vec::new();
        for cluster in self.0.iter().chain(&self.0) {
            let answer = cluster.ask(sql, query::Ask { provisional: true, ..at(W) }).await;
            let answer = answer.map_err(|error| format!("{error}\n  {sql}"))?;
            let mut rows: Vec<_> = answer["rows"].as_array().unwrap().iter().map(ToString::to_string).collect();
            rows.sort();
            runs.push(rows);
        }
        runs.dedup();
        if runs.len() == 1 { Ok(runs.remove(0)) } else { Err(format!("runs differ\n  {sql}")) }
    }

    async fn expect_same(&self, one: &str, other: &str) -> Result<(), String> {
        let is_same = self.rows(one).await? == self.rows(other).await?;
        if is_same { Ok(()) } else { Err(format!("these differ\n  {one}\n  {other}")) }
    }
}

async fn check_each(check: impl AsyncFn(&Clusters, Writer) -> Result<(), String>) {
    let clusters = Clusters([with_balances(|_| {}).await, with_balances(all_wide).await]);
    let seeds = std::env::var("LEDGERPROOF_TEST_SEEDS").unwrap_or(SEEDS.into());
    let (first, end) = seeds.split_once("..").unwrap();
    let run = async |seed| {
        let outcome = check(&clusters, Writer(StdRng::seed_from_u64(seed))).await;
        outcome.err().map(|problem| format!("seed {seed}: {problem}"))
    };
    let runs = stream::iter(first.parse().unwrap()..end.parse().unwrap()).map(run).buffered(QUERIES_AT_ONCE);
    let wrong: Vec<_> = runs.filter_map(async |it| it).collect().await;
    assert!(wrong.is_empty(), "{} checks failed:\n{}", wrong.len(), wrong.join("\n"));
}

#[tokio::test]
async fn pages_add_up_to_the_whole_answer() {
    check_each(async |clusters, mut writer| {
        let form = *["$ROWS", "$ROWS order by $KEY desc", STEPS[0], STEPS[2]].choose(&mut writer.0).unwrap();
        let sql = writer.filled(form, 2);
        let (whole, mut paged) = (clusters.rows(&sql).await?, Vec::new());
        let size = whole.len() / PAGES + 1;
        for page in 0..PAGES {
            paged.extend(clusters.rows(&format!("{sql} limit {size} offset {}", page * size)).await?);
        }
        paged.sort();
        if paged == whole { Ok(()) } else { Err(format!("pages of {size} do not add up\n  {sql}")) }
    })
    .await
}

#[tokio::test]
async fn the_order_of_a_subquery_changes_no_group_rank_or_sort_above_it() {
    const USES: [&str; 5] = [
        "select KEY, count(*), sum(n) from ROWS group by 1",
        "select KEY from ROWS order by 1 limit 4",
        "select KEY from ROWS order by 1 desc limit 4",
        "select n, rank() over (order by KEY), count(*) over (partition by KEY) from ROWS",
        "select k, count(*) from (select distinct KEY k from ROWS) d group by 1",
    ];
    check_each(async |clusters, mut writer| {
        let (rows, key) = (writer.filled("$ROWS", 1), writer.filled("$KEY", 0));
        let rows = format!("select * from (({rows}) union all {}) x", writer.filled(TABLES[4], 0));
        let column = key.split(|it: char| !it.is_alphabetic()).find(|word| ["n", "a", "t"].contains(word)).unwrap();
        let direction = ["", "desc", "nulls first"].choose(&mut writer.0).unwrap();
        let sql = USES.choose(&mut writer.0).unwrap().replace("KEY", &key);
        let over = |rows: String| sql.replace("ROWS", &format!("({rows}) s"));
        clusters.expect_same(&over(format!("{rows} order by {column} {direction}")), &over(rows)).await
    })
    .await
}

#[tokio::test]
async fn rows_keep_the_order_that_they_were_given() {
    const SORTED: [&str; 5] = [
        "select n from ROWS order by ORDER",
        "select n from ROWS order by ORDER offset 0",
        "select n from ROWS order by ORDER limit 1000000",
        "select unnest(array_agg(n order by ORDER)) n from ROWS",
        "select unnest(list) n from (select array_agg(n order by ORDER) list from ROWS) l",
    ];
    const PASSED: [&str; 6] = [
        "LIST",
        "select * from (LIST) p offset 0",
        "select * from (LIST) p where n is distinct from (select -7 - count(*) * 1000 from funds)",
        "select p.n from (LIST) p left join blocks on block = n",
        "(LIST) union all select block from blocks where false",
        "select unnest(array[n]) n from (LIST) p",
    ];
    check_each(async |clusters, mut writer| {
        let (rows, order) = (writer.filled("($ROWS) s", 1), writer.filled("$KEY desc, n", 0));
        let sorted = SORTED.choose(&mut writer.0).unwrap().replace("ORDER", &order).replace("ROWS", &rows);
        let passed = PASSED.choose(&mut writer.0).unwrap().replace("LIST", &sorted);
        let numbered = format!("select n, row_number() over () from ({passed}) p");
        clusters.expect_same(&numbered, &format!("select n, row_number() over (order by {order}) from {rows}")).await?;
        let page = format!("select n from ({passed}) p limit 3 offset 1");
        clusters.expect_same(&page, &format!("select n from {rows} order by {order} limit 3 offset 1")).await
    })
    .await
}

/// A wide query runs the small side of a join once to narrow the scan, and again to join it.
#[tokio::test]
async fn the_rows_that_a_limit_takes_meet_all_their_matches() {
    check_each(async |clusters, mut writer| {
        let few = writer.filled("(select distinct a from ($ROWS limit 3 offset $FEW) f) f", 1);
        let narrowed = format!("select a, count(block) from {few} left join events on contract = a group by 1");
        clusters.expect_same(&narrowed, &narrowed.replace("contract = a", "contract::text = a::text")).await
    })
    .await
}

#[tokio::test]
async fn a_union_gives_each_branch_in_its_own_order() {
    let branches = "(select block from blocks order by block desc limit 3) union all (values (9), (4), (7))
        union all select -block from blocks where block between 1 and 2";
    let rows = ["511", "510", "509", "9", "4", "7", "-1", "-2"].into_iter().enumerate();
    let forms = [branches.into(), format!("select * from ({branches}) u")];
    let cases = rows.flat_map(|(nth, row)| forms.clone().map(|sql| (format!("{sql} limit 1 offset {nth}"), row)));
    let cases: Vec<_> = cases.collect();
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

/// Each list has 3, 1 and 2, in that order.
async fn expect_order_kept(lists: &[&str]) {
    let uses = [
        ("select n from (LIST) l(n) limit 1", "3"),
        ("select n, (select count(*) from funds) from (LIST) l(n) limit 1 offset 1", "1 2"),
        ("select n from (LIST) l(n) left join blocks on block = n and block < 9 limit 1 offset 2", "2"),
        ("select distinct on (n % 2) n from (LIST) l(n) where n <> 2 order by n % 2", "3"),
        ("select sum(n * k) from (select n, row_number() over (partition by n > 0) k from (LIST) l(n)) w", "11"),
    ];
    let cases: Vec<_> = lists.iter().flat_map(|list| uses.map(|(sql, row)| (sql.replace("LIST", list), row))).collect();
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        cluster.expect(&cases).await;
    }
}

#[tokio::test]
async fn an_offset_of_zero_keeps_the_order() {
    expect_order_kept(&["select block % 4 from blocks where block between 1 and 3 order by block % 3 offset 0"]).await
}

#[tokio::test]
async fn a_list_keeps_its_order_beside_other_rows() {
    expect_order_kept(&[
        "values (3), (1), (2)",
        "select * from (values (3), (1), (2), (0)) v limit 3",
        "select (6 - n) % 3 + 1 from generate_series(4, 2, -1) s(n)",
        "select * from unnest(array[3, 1, 2])",
        "select unnest(array[3, 1, 2]) from blocks where block = 7",
        "select unnest(array_agg(n order by n % 3)) from generate_series(1, 3) s(n)",
        "with recursive r(n) as (select 3 union all select n % 3 + 1 from r where n <> 2) select n from r",
    ])
    .await
}

#[tokio::test]
async fn a_limit_over_a_lateral_join_breaks_ties() {
    let page =
        "select b.block from blocks b left join lateral (select count(*) from transfers t where t.block = b.block) z
        on true order by b.block % 6 desc limit 3 offset 40";
    let cases = [
        ("select min(block), max(block) from (PAGE) p", "257 269"),
        ("with p as (PAGE) select count(*), min(block) from p join p q using (block)", "3 257"),
        ("select count(*), min(block) from blocks where block in (PAGE)", "3 257"),
        ("select (select min(block) from (PAGE) p), exists (PAGE)", "257 true"),
        ("select count(*), min(block) from funds, lateral (PAGE) p where fund = 'alpha'", "3 257"),
    ];
    let cases = cases.map(|(sql, row)| (sql.replace("PAGE", page), row));
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn the_time_of_day_does_not_rise_with_the_time() {
    let sorted = "(select timestamptz '2025-03-01 05:00Z' + n * interval '6 hours' t
        from generate_series(30000, 1, -1) s(n) order by 1) s";
    let cases = [
        (format!("select count(*) from (select t::time, count(*) from {sorted} group by 1) g"), "4"),
        (format!("select max(r) from (select dense_rank() over (order by t::time) r from {sorted}) w"), "4"),
        (format!("select t::time from {sorted} order by 1"), "05:00:00"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn nested_limits_over_unions_are_planned_in_time() {
    let nest = |form: &str| (0..14).fold("select 1 n".to_owned(), |rows, _| form.replace("ROWS", &rows));
    let cases = [
        (nest("(ROWS) union all select block from blocks limit 3 offset 1"), "0"),
        (nest("select row_number() over () n from (ROWS union all select 5) x") + " order by 1 desc", "15"),
    ];
    Cluster::new().await.expect(&cases.map(|(sql, first)| (format!("select max(n) from ({sql}) x"), first))).await;
}

#[tokio::test]
async fn intervals_are_ordered_by_their_length_under_distinct_on() {
    let spans =
        "(values (1, interval '3 days'), (1, interval '2 days 46 hours'), (1, interval '1 day 1 hour')) v(k, span)";
    let cases = [
        (format!("select distinct on (k) span from {spans} order by k, span desc"), "2 days 46:00:00"),
        (format!("select distinct on (k) span from {spans} order by k, array[k]"), "!ORDER BY an array"),
    ];
    Cluster::new().await.expect(&cases).await;
}
