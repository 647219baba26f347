//! A parameter has one type, however often it is used.
//!
//! `LEDGERPROOF_TEST_SEEDS=1000..9000` tries other random statements.

use super::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// The one result of a statement that is sent with its values, as node-postgres and psycopg send it.
async fn undescribed(client: &Client, sql: &str, values: &[Sent<'_>]) -> Result<Option<i64>, tokio_postgres::Error> {
    let values: Vec<_> = values.iter().map(|value| (value as &(dyn ToSql + Sync), Type::UNKNOWN)).collect();
    Ok(client.query_typed(sql, &values).await?[0].get(0))
}

/// The parameters' types and the result, when the statement is described first, as asyncpg has it.
async fn described(
    client: &Client,
    sql: &str,
    values: &[Sent<'_>],
) -> Result<(String, Option<i64>), tokio_postgres::Error> {
    let statement = client.prepare(sql).await?;
    let values: Vec<_> = values.iter().map(|value| value as &(dyn ToSql + Sync)).collect();
    let types: Vec<_> = statement.params().iter().map(Type::name).collect();
    Ok((types.join(" "), client.query_one(&statement, &values).await?.get(0)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parameter_has_the_type_of_its_first_use() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let session = Session::of_admin(&world).await?;
    let fund = world.chain.funds()?.names().remove(0);
    let (moment, evening) =
        (session.rows("SELECT time FROM blocks WHERE block = 77").await?.remove(0), "2025-03-31 20:00Z");
    session.rows(&format!("SET at = {BLOCK}; SET TIME ZONE 'Asia/Tokyo'")).await?;
    let blocks = |condition: &str| format!("SELECT count(*) FROM blocks WHERE {condition}");
    let balances = "SELECT max(b.block) FROM (SELECT block FROM blocks WHERE time <= $1) a, fund_balances($2, $1) b";
    for (sql, values, types, wanted) in [
        (blocks("block / 10.0 BETWEEN $1 AND $1 * 3 / 2"), vec!["1"], "numeric", 6),
        (blocks("block BETWEEN $1 AND $2 AND $1 <= $2"), vec!["9", "100"], "int8 int8", 92),
        (blocks("block / 10.0 <= $1 AND block / 10.0 > $1 / 2"), vec!["0.5"], "numeric", 3),
        (blocks("block / 10.0 < $1 AND block >= $1::int"), vec!["0.4"], "numeric", 4),
        (blocks("time <= $1 AND time >= $1::date AND block = 77"), vec![&moment], "timestamptz", 1),
        (blocks("time >= $1 AND time < $1 + interval '1 millisecond'"), vec![&moment], "timestamptz", 1),
        (blocks("date($1) = '2025-04-01' AND block < 3"), vec![evening], "timestamptz", 3),
        (blocks("$1 = '' OR block < $1::int"), vec!["7"], "text", 7),
        (blocks("block = ANY($1) AND 95 < ANY($1)"), vec!["{9,100}"], "_int8", 2),
        // The results are read before the condition.
        (
            "SELECT (max(block / 10.0 + $1) * 10)::bigint FROM blocks WHERE block < $1".into(),
            vec!["2.5"],
            "numeric",
            27,
        ),
        ("SELECT block FROM blocks WHERE block < 9 ORDER BY $1, block DESC LIMIT $1".into(), vec!["1"], "int8", 8),
        (balances.into(), vec![&moment, &fund], "timestamptz text", 77),
        ("SELECT max(block) FROM fund_balances($1, $2) WHERE block <= $2".into(), vec![&fund, "400"], "text int8", 400),
    ] {
        let values: Vec<_> = values.into_iter().map(Sent::Text).collect();
        assert_eq!(undescribed(&session.client, &sql, &values).await.context(sql.clone())?, Some(wanted), "{sql}");
        let told = described(&session.client, &sql, &values).await.context(sql.clone())?;
        assert_eq!(told, (types.into(), Some(wanted)), "{sql}");
    }
    let (as_text, limits) = (blocks("$1 <= $2 AND block BETWEEN $1 AND $2"), ["9", "100"].map(Sent::Text));
    assert_starts(&state_and_message(undescribed(&session.client, &as_text, &limits).await.unwrap_err()), "42P18");
    let real = session.client.query_typed("SELECT $1", &[(&Sent::Text("0.1"), Type::FLOAT4)]).await?;
    assert_eq!(real[0].get::<_, f64>(0), f64::from(0.1f32));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_type_of_a_parameter_names_no_result_and_refuses_no_statement() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let session = Session::of_admin(&world).await?;
    let (day, early) = ("2020-01-01", "FROM blocks WHERE block < 9");
    let sorted = "SELECT $1, ($1), block FROM (SELECT block, block AS date FROM blocks WHERE block < 9) b";
    for (sql, value, wanted) in [
        (
            format!("WITH d AS (SELECT $1::date) SELECT block FROM ({sorted} ORDER BY date DESC, block LIMIT 1) s"),
            day,
            8,
        ),
        (r#"WITH d AS (SELECT $1::bigint) SELECT "?column?" FROM (SELECT $1) s"#.into(), "4", 4),
        (format!("SELECT (percentile_cont($1::float8) WITHIN GROUP (ORDER BY block))::bigint {early}"), "0.5", 4),
        (format!("SELECT count(date_bin($1::interval, time, '{day}')) {early}"), "2 days", 9),
        (
            format!("SELECT count(t) FROM (SELECT lag(time, 1, $1::timestamptz) OVER (ORDER BY block) t {early}) s"),
            day,
            9,
        ),
        (
            "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + $1 FROM n WHERE i < 9) SELECT count(*) FROM n"
                .into(),
            "2",
            6,
        ),
        ("SELECT length(max($1))::bigint".into(), "abc", 3),
    ] {
        let values = [Sent::Text(value)];
        assert_eq!(undescribed(&session.client, &sql, &values).await.context(sql.clone())?, Some(wanted), "{sql}");
        assert_eq!(described(&session.client, &sql, &values).await.context(sql.clone())?.1, Some(wanted), "{sql}");
    }
    Ok(())
}

/// Each row has its own power of two in `k`, so their sum tells which passed.
const ROWS: &str = "WITH r AS (
    SELECT power(2, g)::bigint k, g::bigint b, (g - 3)::int i, g * 0.25 n, g::float8 / 4 f, (g * 3)::text s,
        timestamptz '2025-03-30 00:00Z' + g * interval '5 hours' t, date '2025-03-25' + g d
    FROM generate_series(0, 23) g)";

/// Conditions on a value, with `$` for a parameter, and values that it may have.
const KINDS: [(&str, &[&str]); 4] = [
    (
        "b > $; i <= $; n >= $; f < $; $ < n; $ = b; n > $ / 2; b < $ * 3 / 2; abs(n - $) <= $ / 2; n BETWEEN $ AND $ * 3 / 2; \
         b BETWEEN $ AND $; $ BETWEEN i AND n; $ <= $; b > $::int; n < $::numeric / 2; f > $::float8 / 2; b IN ($, $, 7); \
         b IN ($, 2.5); coalesce($, n) / 2 > n; greatest(i, $) / 2 < n; CASE WHEN b > 9 THEN $ ELSE n END / 2 < 2; \
         CASE b WHEN $ THEN true ELSE n < $ / 2 END; b % $ = 1; round(n, $) > n; n > (SELECT min(n) + $ FROM r); \
         $ IN (SELECT n FROM r); $ > ALL (SELECT i FROM r WHERE b < 5); extract(hour FROM t) > $; date_part('day', t) < $; \
         length(s) < $; n IS DISTINCT FROM $; (b, n) <> ($, $); b / 2.0 + $ > $; nullif(n, $) IS NULL; s > $::text; \
         n < (SELECT sum(b) / $ FROM r WHERE b < 6); n < (SELECT sum(i) / $ FROM r WHERE b < 9); mod(n, $) > 1; \
         n < (SELECT max(v) / 2 FROM (VALUES ($), (0.5)) v (v)); n < (SELECT max(v) / 2 FROM (SELECT $ v UNION SELECT 1) v); \
         n = ANY (ARRAY[$, 0.5]); -n > $ - 4; d - $::int > '2025-04-01'",
        &["1", "3", "5", "9", "10", "2.5", "0.5"],
    ),
    (
        "t <= $; t >= $::date; t::date = date($); d > $; $ < t; t < $ + interval '1 day'; t - $ < interval '9 hours'; \
         d - $ < 2; t > $::timestamp; t > $::timestamptz; t BETWEEN $ AND $; $ <= $; date_trunc('day', t) < $; \
         t AT TIME ZONE 'UTC' < $; ($ AT TIME ZONE 'UTC')::date = d; coalesce($, t) < t; least(d, $) < d; t::date IN ($, $); \
         extract(hour FROM t - $) > 3; to_char(t, 'YYYY-MM-DD') > $; t > (SELECT min(t) FROM r WHERE d > $); \
         t < date_bin('1 day', t, $) + interval '6 hours'; d = $::date",
        &["2025-03-31 20:00Z", "2025-04-01", "2025-04-02 03:00+09", "2025-03-31T09:30:00-05:00"],
    ),
    (
        "t + $ < '2025-04-02'; t - $::interval > d; t - d > $; $ <= $; $ > interval '20 hours'; t < d + $ * 2; \
         coalesce($, t - t) / 2 > t - d; $ + t > '2025-04-01'",
        &["9 hours", "1 day", "100 hours"],
    ),
    (
        "s = $; s > $; $ = '9'; s LIKE $ || '%'; length($) < length(s); b < $::int; strpos(s, $) > 0; left(s, 1) = $; \
         s IN ($, $); substring(s FROM $ || '.') IS NULL; trim(LEADING $ FROM s) = s; coalesce($, s) < s; $ < $; s ~ $",
        &["9", "12", "03", "1"],
    ),
];

/// Each `?` is a condition. PostgreSQL reads some of these in another order than they are written in.
const SHAPES: [&str; 8] = [
    "SELECT sum(k)::bigint FROM r WHERE (?) AND (?)",
    "SELECT sum(k)::bigint FROM r WHERE (?) OR (?) AND NOT (?)",
    "SELECT (sum(k) FILTER (WHERE ?))::bigint FROM r WHERE ?",
    "SELECT sum(CASE WHEN ? THEN k ELSE -k END)::bigint FROM (SELECT * FROM r WHERE ?) r",
    ", u AS (SELECT k FROM r WHERE ?) SELECT sum(k)::bigint FROM r LEFT JOIN u USING (k) WHERE u.k IS NULL OR (?)",
    "SELECT sum(k)::bigint FROM (SELECT k FROM r WHERE ? UNION ALL SELECT k * 3 FROM r WHERE ?) u",
    "SELECT sum(k)::bigint FROM (SELECT k FROM r WHERE ? ORDER BY (?), k LIMIT 5) u",
    "SELECT sum(k)::bigint FROM r JOIN (SELECT k j FROM r WHERE ?) u ON j = k AND (?)",
];

fn random_statement(seed: u64) -> (String, Vec<Sent<'static>>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (conditions, values) = KINDS[[0, 0, 0, 1, 1, 2, 3].choose(rng).copied().unwrap()];
    let conditions: Vec<_> = conditions.split("; ").collect();
    let mut parts = SHAPES.choose(rng).unwrap().split('?');
    let first = format!("{ROWS} {}", parts.next().unwrap());
    let sql = parts.fold(first, |sql, part| sql + conditions.choose(rng).unwrap() + part);
    let (mut parts, mut count) = (sql.split('$'), 0);
    let first = parts.next().unwrap().to_owned();
    let sql = parts.fold(first, |sql, part| {
        let nth = if count == 0 || rng.random_bool(0.7) { 1 } else { 2 };
        count = count.max(nth);
        format!("{sql}${nth}{part}")
    });
    (sql, (0..count).map(|_| Sent::Text(values.choose(rng).unwrap())).collect())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a PostgreSQL server"]
async fn random_statements_that_reuse_parameters_get_the_types_and_answers_that_postgres_gives() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (ours, theirs) = (Session::of_admin(&world).await?, std::env::var("LEDGERPROOF_TEST_POSTGRES")?);
    let theirs = Session::open(&theirs.parse()?).await?;
    for session in [&ours, &theirs] {
        session.rows("SET TIME ZONE 'Asia/Tokyo'").await?;
    }
    let seeds = std::env::var("LEDGERPROOF_TEST_SEEDS").unwrap_or("0..400".into());
    let (first, end) = seeds.split_once("..").context("a range of seeds")?;
    let (mut valid, mut refused, mut wrong) = (0, 0, Vec::new());
    // Every integer that is not cast is described as a `bigint`.
    let widened = |(types, answer): (String, _)| (types.replace("int4", "int8"), answer);
    for seed in first.parse()?..end.parse()? {
        let (sql, values) = random_statement(seed);
        let Ok(wanted) = described(&theirs.client, &sql, &values).await.map(widened) else { continue };
        let case = format!("{seed}: {} with {values:?}", &sql[ROWS.len()..]);
        let at_once = undescribed(&ours.client, &sql, &values).await.map(|answer| (wanted.0.clone(), answer));
        for got in [at_once, described(&ours.client, &sql, &values).await.map(widened)] {
            valid += 1;
            match got {
                Ok(got) if got != wanted => wrong.push(format!("{case}\n  {got:?}, and PostgreSQL {wanted:?}")),
                Ok(_) => {}
                Err(error) => {
                    let error = format!("{}\n  {case}", state_and_message(error));
                    println!("refused: {error}");
                    wrong.extend(["Internal error", "panicked"].iter().any(|it| error.contains(it)).then_some(error));
                    refused += 1;
                }
            }
        }
    }
    println!("{} of {valid} answers were compared", valid - refused);
    assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(refused * 10 < valid, "too many statements were refused");
    Ok(())
}
