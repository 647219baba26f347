//! A session's time zone decides its days, on every node.

use crate::fixture::*;
use crate::postgres::{difference, postgres_answers};
use ledger::Ledger;
use query::{Ask, QueryError, Zone};

async fn rows_in(cluster: &Cluster, zone: &str, sql: &str) -> Result<Vec<String>, QueryError> {
    let session = cluster.engine().session(cluster.engine().pin(Ask::default()).await?, &user(None));
    let answer = to_json(session.in_zone(Zone::new(zone)?).run(sql, Vec::new()).await?).await?;
    Ok(answer["rows"].as_array().unwrap().iter().map(|row| joined(row.as_array().unwrap(), "|")).collect())
}

/// The day in this zone that a block is in.
fn day(block: u64, zone: &str) -> jiff::civil::Date {
    jiff::tz::TimeZone::get(zone).unwrap().to_datetime(time(block, 0)).date()
}

#[tokio::test]
async fn a_day_is_the_zones_and_only_its_blocks_are_read() {
    const ZONE: &str = "Asia/Tokyo";
    let wanted = day(100, ZONE);
    let count: u64 =
        (0..=W).filter(|&block| day(block, ZONE) == wanted).map(|block| u64::from(header(block).event_count)).sum();
    let next = wanted.tomorrow().unwrap();
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        let by_day = "select block_time::date, count(*) from events group by 1";
        assert!(rows_in(&cluster, ZONE, by_day).await.unwrap().contains(&format!("{wanted}|{count}")));
        cluster.store.lose(cluster.ledger.view().log.segment_at(W).unwrap().events);
        for condition in [
            format!("block_time::date = '{wanted}'"),
            format!("block_time >= '{wanted}' and block_time < date '{next}'"),
            format!("block_time >= timestamp '{wanted}' and block_time < timestamptz '{wanted}' + interval '1 day'"),
        ] {
            let sql = format!("select count(tx_hash) from events where {condition}");
            assert_eq!(rows_in(&cluster, ZONE, &sql).await.unwrap(), [count.to_string()], "{sql}");
        }
    }
}

#[tokio::test]
async fn a_day_is_past_the_watermark_until_it_is_over_in_the_zone() {
    let cluster = Cluster::new().await;
    for zone in ["Pacific/Kiritimati", "Pacific/Pago_Pago"] {
        for column in ["time::date", "date_trunc('day', time)"] {
            let on = |day| format!("select count(*) from blocks where {column} = '{day}'");
            let today = day(W, zone);
            assert!(rows_in(&cluster, zone, &on(today.yesterday().unwrap())).await.is_ok(), "{column} in {zone}");
            assert_eq!(rows_in(&cluster, zone, &on(today)).await.unwrap_err().code(), "past_watermark");
        }
    }
}

#[tokio::test]
async fn the_present_is_one_instant_in_every_zone() {
    let (cluster, before) = (Cluster::new().await, jiff::Timestamp::now().as_second());
    let rows = rows_in(&cluster, "Pacific/Kiritimati", "select floor(extract(epoch from now()))").await.unwrap();
    assert!((before..=jiff::Timestamp::now().as_second()).contains(&rows[0].parse().unwrap()));
}

#[tokio::test]
async fn what_cannot_follow_the_zone_is_refused() {
    let cluster = Cluster::new().await;
    for sql in [
        "select count(*) over (order by time range interval '1 day' preceding) from blocks",
        "select array_to_string(array_agg(time order by time), ',') from blocks",
        "select count(*) from blocks where time = time::text",
    ] {
        assert_eq!(rows_in(&cluster, "Europe/London", sql).await.unwrap_err().code(), "invalid", "{sql}");
    }
    for zone in ["", "Mars/Olympus", "+09:00", "JST", "localtime", "Etc/Unknown", "17", "NaN", "../etc/passwd"] {
        assert!(Zone::new(zone).is_err(), "{zone}");
    }
}

/// Clocks that change by an hour, by half an hour and at midnight, a day that was skipped, and each way to give an offset.
const ZONES: [&str; 11] = [
    "UTC",
    "Asia/Tokyo",
    "america/new_york",
    "Europe/London",
    "Australia/Lord_Howe",
    "America/Havana",
    "Asia/Kathmandu",
    "Pacific/Apia",
    "CET",
    "GMT-05:30",
    "-8",
];

/// Of an instant `t`, and of the reading of a clock `w`. All are compared as text.
const VALUES: &str = "t; t::date; t::timestamp; t::time; w::timestamptz; w::date::timestamptz; w::text::timestamptz; \
    date_trunc('minute', t); date_trunc('hour', t); date_trunc('day', t); date_trunc('week', t); date_trunc('month', t); \
    date_trunc('quarter', t); date_trunc('year', t); date_trunc('day', w::date); date_trunc('day', t, 'Asia/Dubai'); \
    extract(hour from t); extract(minute from t); extract(dow from t); extract(doy from t); extract(week from t); \
    extract(epoch from t)::bigint; extract(epoch from w)::bigint; extract(epoch from w::date)::bigint; \
    t + interval '1 day'; t - interval '1 day'; interval '24 hours' + t; t + interval '1 month 1 day 1 hour'; \
    t - interval '7 months -2 days'; t + (t - timestamptz '2025-01-01'); t - w; t - w::date; t + '2 days'; \
    to_char(t, 'YYYY-MM-DD HH24:MI'); to_timestamp(w::text, 'YYYY-MM-DD HH24:MI:SS'); to_date(w::date::text, 'YYYY-MM-DD'); \
    t at time zone 'Asia/Dubai'; w at time zone 'Asia/Dubai'; w::date at time zone 'Asia/Dubai'; \
    t < w; t >= w::date; t between w and '2025-03-30 01:30'; t in ('2025-03-09 03:00', '2025-11-02 01:30'); \
    greatest(t, w); coalesce(nullif(t, w), '2025-06-01'); case when t < '2025-06-01' then w else t end; \
    t || ''; concat(t, ''); date_bin('1 day', t, '2000-01-01'); to_timestamp(extract(epoch from w))";

const QUESTIONS: [&str; 17] = [
    "select block_time::date::text, count(*), sum(amount) from transfers group by 1 order by 1",
    "select date_trunc('day', block_time)::text, extract(hour from block_time), count(*) from events group by 1, 2 order by 1, 2",
    "select extract(dow from time), count(*) from blocks group by rollup(extract(dow from time)) order by 1",
    "select max(time - interval '2 months')::text, min(time::timestamp)::text from blocks where extract(hour from time) = 3",
    "select count(*) from events where block_time::date = '$DAY'",
    "select count(*) from events where block_time::date <= '$DAY' and block_time::timestamp > '2025-01-01 03:00'",
    "select count(*) from blocks where date_trunc('day', time) in (select date '$DAY')",
    "select count(*) from (select date_trunc('day', time) d from blocks) b join (values (date '$DAY')) v(d) on b.d = v.d",
    "select x::text from (select date '2025-06-01' x union select timestamptz '2025-06-01 03:00') u order by 1",
    "select x::text from (values (timestamptz '2025-06-01'), ('2025-12-01'), (date '2025-01-01')) v(x) order by 1",
    "select d::text from generate_series(date '2025-03-15', '2025-04-15'::timestamptz, '1 day') d order by d",
    "select d::text from generate_series(date_trunc('month', timestamptz '2025-01-01 03:00'), '2025-12-31', '1 month') d order by d",
    "select d::text from generate_series(timestamptz '2025-03-08 02:30', '2025-03-11', '1 day') d order by d",
    "select d::text from generate_series(timestamptz '2025-11-03 01:30', '2025-10-20', '-1 day') d order by d",
    "select d::text from generate_series(timestamptz '2025-11-02', '2025-11-02 03:00', '30 minutes') d order by d",
    "select count(*) from (values (now())) v(t) where t between date '0001-01-01' and date '9999-12-31'",
    "select count(*) from blocks where block = 1 and current_date = now()::date",
];

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn times_in_each_zone_are_those_of_postgres() {
    let changes = ["2011-12-29", "2025-03-08", "2025-03-29", "2025-04-05", "2025-10-04", "2025-10-25", "2025-11-01"];
    let days = changes.map(|day| format!("(timestamp '{day}')")).join(", ");
    let times = format!(
        "(select w, w at time zone 'UTC' t from \
         (select day + n * interval '30 minutes' w from (values {days}) v(day), generate_series(0, 100) n) walls) times"
    );
    let each_time = VALUES.split(';').map(|value| format!("select ({value})::text from {times} order by w"));
    let on_chain = QUESTIONS.map(|sql| sql.replace("$DAY", &day(200, "UTC").to_string()));
    let questions: Vec<String> = each_time.chain(on_chain).collect();
    let in_zone = |zone| [vec![format!("set timezone = '{zone}'")], questions.clone()].concat();
    let answers = postgres_answers(&ZONES.map(in_zone).concat());
    let (clusters, mut wrong) = ([Cluster::new().await, Cluster::wide().await], Vec::new());
    for (zone, answers) in ZONES.iter().zip(answers.chunks(questions.len() + 1)) {
        for (sql, theirs) in questions.iter().zip(&answers[1..]) {
            let theirs = theirs.as_ref().unwrap_or_else(|| panic!("PostgreSQL refuses {sql}"));
            for cluster in &clusters[..if sql.contains(&times) { 1 } else { 2 }] {
                let ours = rows_in(cluster, zone, sql).await.unwrap_or_else(|error| vec![error.to_string()]);
                let ours: Vec<_> = ours.iter().map(|row| crate::postgres::line(row)).collect();
                wrong.extend(difference(&format!("{zone}: {}", sql.replace(&times, "times")), &ours, theirs));
            }
        }
    }
    assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn the_hosts_tz_database_changes_no_answer() {
    // One rule for all time: six hours east.
    let counts = [0u32, 0, 0, 0, 1, 4].map(u32::to_be_bytes).concat();
    let rules = [&b"TZif"[..], &[0; 16], &counts, &21_600u32.to_be_bytes(), &[0, 0], b"+06\0"].concat();
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("Asia")).unwrap();
    std::fs::write(dir.path().join("Asia/Almaty"), rules).unwrap();
    let mut again = std::process::Command::new(std::env::current_exe().unwrap());
    let output = again.arg("zones::almaty_has_been_five_hours_east").env("TZDIR", dir.path()).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(printed.contains("ok. 1 passed"), "{printed}");
}

#[tokio::test]
async fn almaty_has_been_five_hours_east_since_2024() {
    assert_eq!("2025-06-01 12:00 Asia/Almaty".parse::<query::At>().unwrap().to_string(), "2025-06-01T07:00:00Z");
    assert!("2025-06-01 localtime".parse::<query::At>().is_err() && Zone::new("localtime").is_err());
    let sql = "select extract(hour from timestamptz '2025-06-01 07:00Z')";
    assert_eq!(rows_in(&Cluster::new().await, "Asia/Almaty", sql).await.unwrap(), ["12"]);
}

#[tokio::test]
async fn a_date_is_written_with_the_hour_at_which_its_day_starts() {
    let sql = "select to_char(d, 'DD HH24:MI'), to_char(d, 'HH12'), to_char(d, 'YYYY-MM-DD')
        from (values (date '2025-09-06'), (date '2025-09-07')) days(d) order by d";
    let rows = rows_in(&Cluster::new().await, "America/Santiago", sql).await.unwrap();
    assert_eq!(rows, ["06 00:00|12|2025-09-06", "07 01:00|01|2025-09-07"]);
}

#[tokio::test]
async fn a_far_date_is_written_with_its_hour() {
    let sql = "select to_char(d, 'YYYY-MM-DD HH24:MI') from (values (date '1600-01-01'), (date '9999-12-31')) days(d) order by d";
    let cluster = Cluster::new().await;
    for zone in ["UTC", "America/Santiago"] {
        assert_eq!(rows_in(&cluster, zone, sql).await.unwrap(), ["1600-01-01 00:00", "9999-12-31 00:00"]);
    }
}

#[tokio::test]
async fn a_day_that_the_zone_skipped_is_written_as_the_next() {
    let sql = "select to_char(d, 'YYYY-MM-DD'), to_char(d, 'Dy'), extract(day from d)
        from (values (date '2011-12-29'), (date '2011-12-30')) days(d) order by d";
    let rows = rows_in(&Cluster::new().await, "Pacific/Apia", sql).await.unwrap();
    assert_eq!(rows, ["2011-12-29|Thu|29", "2011-12-31|Sat|30"]);
}

#[tokio::test]
async fn the_years_1_to_9999_are_those_of_the_zone() {
    let cluster = Cluster::new().await;
    let years = ["extract(year from t)", "extract(isoyear from t)", "to_char(t, 'YYYY')::int", "left(t::text, 4)::int"];
    for value in years {
        let at = |time| format!("select {value} from (values (timestamptz '0001-01-01 00:00Z' + {time})) times(t)");
        let error = rows_in(&cluster, "America/New_York", &at("interval '2 hours'")).await.unwrap_err();
        assert!(error.to_string().contains("year before 1"), "{value}: {error}");
        assert_eq!(rows_in(&cluster, "Asia/Tokyo", &at("interval '-2 hours'")).await.unwrap(), ["1"], "{value}");
        let last = format!("select {value} from (values (timestamptz '9999-12-31 20:00Z')) times(t)");
        let error = rows_in(&cluster, "Asia/Tokyo", &last).await.unwrap_err();
        assert!(error.to_string().contains("after 9999"), "{value}: {error}");
    }
}

#[tokio::test]
async fn the_text_of_a_date_meets_an_earlier_period_from_data_in_any_zone() {
    let cluster = Cluster::new().await;
    for zone in ["America/New_York", "Europe/Berlin"] {
        let limits = [("block <= 511", Ok(())), ("true", Err("past_watermark"))];
        for ((limit, outcome), sign) in limits.into_iter().flat_map(|limit| [(limit, '-'), (limit, '+')]) {
            let days = format!("(select distinct time::date as d from blocks where {limit})");
            let month =
                format!("select to_char(max(time) {sign} interval '1 month', 'YYYY-MM') from blocks where {limit}");
            let day = format!("to_char(a.d {sign} interval '1 year', 'YYYY-MM-DD')");
            for sql in [
                format!(
                    "select count(*) from transfers where {limit} and to_char(block_time::date, 'YYYY-MM') = ({month})"
                ),
                format!("select count(*) from {days} a left join {days} b on to_char(b.d, 'YYYY-MM-DD') = {day}"),
            ] {
                let judged = rows_in(&cluster, zone, &sql).await.map(|_| ()).map_err(|error| error.code());
                assert_eq!(judged, outcome, "{sql} in {zone}");
            }
        }
    }
}

#[tokio::test]
async fn a_filter_above_nested_unions_sees_their_converted_values() {
    let cluster = Cluster::new().await;
    let blocks = "select time, time::date d, time::timestamp wall, block n from blocks where block <= 400";
    for (first, second, condition) in
        [("d", "time", "extract(hour from x) = 0"), ("wall", "time", "extract(hour from x) < 9"), ("n", "2.5", "x > 1")]
    {
        let rows = format!(
            "select {first}, n from k union all select {second}, 1 from k union all select null, sum(n) from k"
        );
        let counted = async |count: String, filter: String| {
            let sql = format!("with k as ({blocks}) select {count} from ({rows}) t(x, n) {filter}");
            rows_in(&cluster, "America/New_York", &sql).await.unwrap()
        };
        let expected = counted(format!("sum(n) filter (where {condition})"), String::new()).await;
        assert_eq!(counted("sum(n)".into(), format!("where {condition}")).await, expected, "{condition}");
    }
}
