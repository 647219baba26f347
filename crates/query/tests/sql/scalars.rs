//! Functions on times, intervals, text and lists. Each answer here is the one that PostgreSQL 15 gives.

use crate::fixture::*;

/// Checks expressions whose `«operands»` are constants, which the planner folds, and then columns. Those with a `!` are
/// refused.
async fn expect(cases: &[(&str, &str)]) {
    let mut queries = Vec::new();
    for &(written, wanted) in cases {
        let parts: Vec<_> = written.split(['«', '»']).collect();
        let operands: Vec<_> = parts.iter().copied().skip(1).step_by(2).collect();
        let named = |(nth, part): (usize, &&str)| {
            if nth % 2 == 0 { part.to_string() } else { format!("column{}", nth / 2 + 1) }
        };
        queries.push((format!("select {}", parts.concat()), wanted));
        if !operands.is_empty() {
            let results: String = parts.iter().enumerate().map(named).collect();
            queries.push((format!("select {results} from (values ({0}), ({0})) t", operands.join(", ")), wanted));
        }
    }
    Cluster::new().await.expect(&queries).await;
}

#[tokio::test]
async fn dates_and_times_have_the_zones_that_postgres_gives_them() {
    expect(&[
        ("extract(epoch from (now() at time zone 'Asia/Tokyo') - (now() at time zone 'UTC')), now()::text like '%+00'", "32400 true"),
        ("(date_trunc('month', «date '2024-02-29'») at time zone 'Asia/Tokyo')::text", "2024-02-01 09:00:00"),
        ("date_trunc('days', «timestamptz '2025-03-30 23:30Z'», 'Europe/London')::text", "2025-03-30 23:00:00+00"),
        ("date_bin('1 day', «date '2024-02-29'», '2001-01-01 00:00+09')::text", "2024-02-28 15:00:00+00"),
        ("date_bin('1', «timestamp '2024-12-30 17:04:05.6'», timestamp '2001-01-01')::text", "2024-12-30 17:04:05"),
        ("g::text from generate_series(date '2025-01-31', '2025-03-31', '1 month') t(g) offset 1", "2025-02-28 00:00:00+00"),
        ("count(*) from generate_series(timestamp '2025-01-01', timestamp '2025-01-01 00:01:00', '1'::interval)", "61"),
        ("nullif(«date '2024-02-29'», «timestamptz '2024-02-29 10:00'»), nullif(«date '2024-02-29'», timestamp '2024-02-29')", "2024-02-29 null"),
        ("«date '2024-02-29'» between '2024-02-29 10:00' and timestamp '2030-01-01'", "true"),
        ("«date '9999-12-31'» > «timestamptz '2025-01-01'», date(«timestamptz '2025-01-01 23:00-02'»)", "true 2025-01-02"),
        ("(«timestamp '2025-01-01'» + '1 day')::text, «date '2025-02-01'» - '2025-01-01'", "2025-01-02 00:00:00 31"),
        ("«time '01:02:03.5'»::text", "01:02:03.5"),
        ("'1700'::time", "!as 17:00"),
    ])
    .await;
}

#[tokio::test]
async fn times_are_written_and_read_by_postgres_patterns() {
    expect(&[
        (
            r#"to_char(«date '2025-08-03'», 'YYYY-"Q"Q FMDay, FMDD FMMonth yyyy_mm_dd HH12 PM')"#,
            "2025-Q3 Sunday, 3 August 2025_08_03 12 AM",
        ),
        ("to_char(«date '2025-08-03'», '')", "!no pattern"),
        ("to_char(«date '2025-08-03'», 'mon')", "!no pattern"),
        (r#"to_char(«date '2025-08-03'», 'YYYY "%d"')"#, "!no pattern"),
        ("to_char(«date '2025-03-01'», 'YYYY%m')", "!no pattern"),
        (
            "to_date(«'03/04/2025'», 'DD/MM/YYYY'), to_date(«'Mar 2025'», 'Mon YYYY'), to_date(«null::text», 'YYYY')",
            "2025-04-03 2025-03-01 null",
        ),
        (
            "to_timestamp(«'2025-03-31 17:05:09.000250'», 'YYYY-MM-DD HH24:MI:SS.US')::text",
            "2025-03-31 17:05:09.00025+00",
        ),
        ("to_timestamp(«'2025 17:05:09.3'», 'YYYY HH24:MI:SS.MS')::text", "2025-01-01 17:05:09.3+00"),
        ("to_timestamp(«'20250331 17:05'», 'YYYYMMDD HH24:MI')::text", "2025-03-31 17:05:00+00"),
        ("to_date(«'30/02/2025'», 'DD/MM/YYYY')", "!is not a date"),
        (r#"count(*) from blocks where to_char(time, '"Q"Q YYYY') = 'Q3 2025' and block < 99"#, "0"),
        ("count(*) from blocks where to_char(time, 'YYYY-FMMM') = '2025-9' and block < 99", "0"),
    ])
    .await;
}

#[tokio::test]
async fn intervals_keep_their_months_days_and_time_apart() {
    expect(&[
        ("interval '0.33 months'::text, «'1.05 years'»::interval::text", "9 days 21:36:00 1 year 1 mon"),
        ("«'-1 day +01:30:00.5'»::interval::text, 'in ' || «interval '2 weeks ago'»", "-1 days +01:30:00.5 in -14 days"),
        ("«'1 2 days'»::interval", "!not an interval"),
        ("(«timestamp '2025-01-03 01:00'» - «timestamp '2025-01-01'»)::text", "2 days 01:00:00"),
        ("(«3» * interval '1 month 12 hours')::text, («interval '1 month 1 day'» / 4)::text", "3 mons 36:00:00 7 days 18:00:00"),
        ("((«timestamp '2025-01-04'» - timestamp '2025-01-01') * «0.5»)::text, «null::int» * interval '1 day'", "1 day 12:00:00 null"),
        ("«interval '1 day'» / 0", "!divided by zero"),
        ("extract(day from coalesce(«timestamp '2025-01-03 01:00'» - timestamp '2025-01-01', interval '0'))", "2"),
        ("extract(hour from «timestamp '2025-01-03 01:00'» - timestamp '2025-01-01' + interval '30 hours')", "31"),
        ("extract(month from «interval '14 months'»), extract(second from «interval '-61.5 seconds'»)", "2 -1.5"),
        ("extract(day from «timestamp '2025-01-11'» - timestamp '2025-01-01') / 4", "2.5"),
        ("nullif(«interval '1 day'», '24 hours'), nullif(«timestamp '2025-01-02'» - timestamp '2025-01-01', interval '1 day')", "null null"),
        ("count(*) from (values (interval '1 day'), (interval '24 hours')) t(i) where i in (select interval '1 day')", "2"),
    ])
    .await;
}

/// PostgreSQL's sum of 20 and 44 hours is `1 day 40:00:00`.
#[tokio::test]
async fn a_total_of_differences_adds_days_and_hours_apart() {
    let rows = "(select b - timestamp '2025-01-01' as d from (values (timestamp '2025-01-01 20:00'), (timestamp '2025-01-02 20:00')) v(b)) t";
    let cases = [
        (
            format!(
                "select extract(epoch from sum(d)), extract(day from max(d)), extract(hour from min(d)) from {rows}"
            ),
            "230400 1 20",
        ),
        (format!("select extract(day from sum(d)) from {rows}"), "1"),
        (format!("select extract(day from m) from (select avg(d) over () as m from {rows}) u"), "0"),
        (format!("select extract(hour from d + d) from {rows}"), "40"),
        (format!("select extract(day from (select sum(d) from {rows}) * 2)"), "2"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn regular_expressions_match_as_in_postgres() {
    expect(&[
        (
            r"«'a b'» ~ '\ya\y', «'<a>'» ~ «'^\<a\>$'», «'&'» ~ '[a&&b]', «'a]'» ~ '^[[a]]$', «'٣'» ~ '\d'",
            "true true true true false",
        ),
        (r"«'a b'» ~ '\ba\b'", r"!edge is \y"),
        ("«'a b'» ~ '[[:<:]]a'", "!cannot have"),
        ("substr(«'ab2'», '2')", "!quoted number"),
        ("regexp_like(«'a'», 'a', 'm')", "!not supported for"),
        ("regexp_like(«'A'», 'a', 'i')", "true"),
        (r"regexp_match(«'fund-12'», «'fund|fund-\d+'»), regexp_match(«'b'», '(a)?(b)')", r#"["fund-12"] [null,"b"]"#),
        (r"regexp_replace(«E'a\nb'», 'a.b', 'x'), regexp_replace(«'baac'», 'a*', '-', 'g')", "x -b--c-"),
        (
            r"regexp_replace(«'ab'», '(a)', «'$1\10\\1\0\&'»), regexp_replace(«'<é><b>'», '<.*?>', '.', 'g')",
            r"$1a0\1\0ab ..",
        ),
        (r"regexp_replace(«'ab123'», '.*?(\d+)', '\1')", "!no greedy repeat"),
        (r"substring(«'fund-12'» from '\d+'), substring(«'a1b2'» from 'b(.)'), substring(«'a'» from 'x')", "12 2 null"),
    ])
    .await;
}

#[tokio::test]
async fn bytes_are_hashed_and_encoded_as_in_postgres() {
    expect(&[
        (
            r"left(encode(sha224(«'\x00'::bytea»), 'hex'), 8), left(encode(sha384(«'\x00'::bytea»), 'hex'), 8)",
            "fff9292b bec021b4",
        ),
        (
            r"left(encode(sha256('\x00'), 'hex'), 8), encode(«'\x01'::bytea», 'base64'), decode(«'01FF'», 'hex')",
            "6e340b9c AQ== 0x01ff",
        ),
        (r"strpos(encode(sha512(«'\x00'::bytea»), 'base64'), E'\n')", "77"),
    ])
    .await;
}

#[tokio::test]
async fn lists_follow_postgres() {
    expect(&[
        ("array_length((«array[1]»)[2:1], 1)", "null"),
        (r#"«'b c'» = any('{a,"b c"}'::text[]), «2» = any('{1,2}'), «2» <> all('{1,NULL}'), cardinality('{}'::int[])"#, "true true null 0"),
        ("array['2025-01-01 01:00+02']::date[]", r#"["2025-01-01"]"#),
        ("«array['a']» || '{b,c}'", "!|| of arrays"),
        ("«array[1]» || null", "!|| of arrays"),
        ("«array[1, 2]»::text", "!cast its items"),
        ("concat(«array[1, 2]», 'a')", "!not supported for"),
        ("«array[1.5::float8]»::int[]", "!cast its items"),
        ("array_to_string(«array[true]», ',')", "!not supported for"),
        ("array_dims(«array[1, 2]»)", "!invalid"),
    ])
    .await;
}

#[tokio::test]
async fn a_rollup_can_group_by_these_functions() {
    let sql = "select to_char(time, 'YYYY-MM') as month, date_trunc('year', time::date)::text, count(*) from blocks
        group by rollup (date_trunc('year', time::date), to_char(time, 'YYYY-MM')) order by 1";
    Cluster::new().await.expect(&[(sql, "2025-12 2025-01-01 00:00:00+00 512")]).await;
}

#[tokio::test]
async fn these_functions_run_on_other_nodes_too() {
    let sql = r"select count(*) from blocks where regexp_replace(hash, '^0x(.).*', '\1') ~ '^[\da-f]$'
        and extract(day from block * interval '1 day') = block and to_date(to_char(time, 'DD MM YYYY'), 'DD MM YYYY') = date(time)";
    Cluster::wide().await.expect(&[(sql, "512")]).await;
}

#[tokio::test]
async fn odd_operands_give_postgres_answer_or_none() {
    expect(&[
        ("«'1700'»::time", "!as 17:00"),
        ("«'1700'» = time '17:00'", "!as 17:00"),
        ("«'23:59:60'»::time", "!as 17:00"),
        ("«'5:03:02.5'»::time::text, «null::text»::time", "05:03:02.5 null"),
        ("to_date(«'9999-12-31'», 'YYYY-MM-DD')::text", "9999-12-31"),
        ("to_date(«'03 -2025'», 'MM YYYY')", "!is not a date"),
        ("to_timestamp(«'2025 09.0000010'», 'YYYY SS.US')", "!is not a date"),
        ("to_timestamp(«'2025 23:59:60'», 'YYYY HH24:MI:SS')", "!is not a date"),
        ("split_part(«'a,,,b'», «',,'», «-1»), split_part(«'aaa'», 'aa', -1), split_part(«'a,b'», ',', «2»)", ",b a b"),
        (
            "split_part(«'a,b'», «''», -1), split_part(«'a,b'», ',', -3) = '', split_part(«null::text», ',', -1)",
            "a,b true null",
        ),
        ("split_part(«'a,b'», ',', «0»)", "!counted from 1"),
        ("«'ab'» ~ 'a' || 'b'", "!in parentheses"),
        ("«'ab'» ~~ 'a' || '%'", "!in parentheses"),
        ("«'ab'» ~ ('a' || 'b'), 'a' || 'b' ~ 'ab', «'ab'» like 'a' || '%'", "true true true"),
        ("«'aa'» ~ '^a{ 2}$'", "!cannot have"),
        (r"sha256('\141')", "!hex digits"),
        ("row(«1», 2)", "!a result cannot hold a row"),
        ("count(distinct («1», 2))", "1"),
        ("unnest(array[array[«1», 2], array[3, 4]])", "!not supported for"),
        ("to_timestamp(«'2025-01-02 03'», '%Y-%m-%d %H')", "!no pattern"),
        ("(select from blocks)", "!needs a result"),
    ])
    .await;
}

#[tokio::test]
async fn intervals_of_one_length_are_never_told_apart() {
    let days = "(values (interval '1 day'), (interval '24 hours')) t(x)";
    let cases = [
        format!("select count(distinct x) from {days}"),
        format!("select count(*) from {days} group by x"),
        format!("select count(*) from {days} group by rollup (x)"),
        format!("select distinct x from {days}"),
        format!("select distinct on (x) 1 from {days}"),
        format!("select count(*) over (partition by x) from {days}"),
        format!("select 1 from {days} join (select interval '1 day' x) u using (x)"),
        format!("select x from {days} except all select interval '1 day'"),
    ];
    let cluster = Cluster::new().await;
    cluster.expect(&cases.map(|sql| (sql, "!cannot be grouped"))).await;
    cluster.expect(&[("select count(distinct time - time) from blocks", "1")]).await;
}

#[tokio::test]
async fn totals_of_intervals_never_wrap() {
    let since = "(date_trunc('year', time) - timestamptz '0001-01-01')";
    let cases = [
        (format!("select avg({since})::text, avg(distinct {since})::text from blocks"), "739251 days 739251 days"),
        (format!("select avg({since})::text from blocks group by block % 2"), "739251 days"),
        (format!("select sum({since}) from blocks"), "378496512 days"),
        ("select sum(interval '2000000 hours') from blocks".into(), "!too long"),
        ("select sum(interval '2000000000 days') over () from blocks".into(), "!too long"),
        (
            "select sum(interval '1 mon -1 day' - block * interval '1 second')::text from blocks where block % 2 = 0"
                .into(),
            "21 years 4 mons -256 days -18:08:00",
        ),
        ("select sum(interval '1 day'), avg(time - time) from blocks where committed_events < 0".into(), "null null"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn regular_expressions_stop_before_they_fill_the_memory() {
    // The text has 256 KiB.
    let over = |results: String, rows: u64| {
        let text = "replace(lpad(block::text, 4096, 'a'), 'a', lpad('', 64, 'a'))";
        format!("select count({results}) from (select {text} t from blocks where block < {rows}) q")
    };
    let nested = |depth| format!("regexp_match(t, '^{}.{}')", "(".repeat(depth), ")".repeat(depth));
    let cases = [
        (over(nested(64), 1), "1"),
        (over(nested(65), 1), "!may have 64 groups"),
        (
            over(format!("regexp_replace(t, '.*', '{}')", r"\&".repeat(32)), 16),
            "!builds text or lists that are too long",
        ),
        (
            over(format!("regexp_match(t, '{}.*{}')", "(".repeat(60), ")".repeat(60)), 8),
            "!builds text or lists that are too long",
        ),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn text_is_written_and_matched_as_in_postgres_or_refused() {
    let cases = [
        ("select upper('ßé'), lower('İΑΣ'), initcap('ßa éA'), 'ς' ilike 'σ', 'É' ~~* 'é'", "ßÉ iασ ßa Éa false true"),
        (
            r"select 'é' ~ '[[:alpha:]]', 'é' ~ '[^[:alpha:]]', '€' ~ '[[:punct:]]', chr(160) ~ '\s'",
            "true false true false",
        ),
        ("select time '17:05:01.82'", "17:05:01.82"),
        ("select round(1.5, 2) || '%', concat(2::numeric(9, 1)), round(-0.001, 2)::text", "1.50% 2.0 0.00"),
        ("select share::text from (select trunc(max(block) / 10.0, 3) as share from blocks) t", "51.100"),
        ("select round(date_part('month', date '2025-05-01') / 2)", "2.0"),
        ("select extract(year from date '0001-01-01'), (date '9999-12-31')::text", "1 9999-12-31"),
        ("select extract(year from date '0001-01-01' - 1)", "!year before 1"),
        ("select to_char(date '0001-01-01' - 1, 'YYYY')", "!year before 1"),
        ("select (date '9999-12-31' + 1)::text", "!after 9999"),
        ("select (timestamp '0001-01-01' - interval '1 day') || ''", "!year before 1"),
        (r"select regexp_match('in-12', '(in|out)-(\d+)'), substring('abab' from '(ab)+')", r#"["in","12"] ab"#),
        ("select regexp_match('abcd', '(a|ab)(c|bcd|cd)(d*)')", "!several ways"),
        ("select regexp_match('ab', '(a?(?:ab)?)(b?)')", "!several ways"),
        ("select regexp_match('ab', '(?:(a)|b)+')", "!several ways"),
        ("select count(distinct (1, x)) from (values (interval '1 day'), (interval '24 hours')) v(x)", "!intervals"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn letters_have_the_case_and_the_classes_that_postgres_gives_them() {
    use crate::postgres::{difference, our_answer, postgres_answers};
    let classes = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit".split(' ');
    let patterns = classes.map(|name| format!("[[:{name}:]]")).chain([r"\w", r"[^\W]", r"\s", r"\S"].map(String::from));
    let values = ["upper(c)", "lower(c)", "right(initcap(c || 'A'), 1)"].map(|it| format!("ascii({it})"));
    // Later versions of Unicode have changed none of these.
    let characters = "select i, chr(i::int) c from generate_series(1, 8383) t(i) \
        where i < 400 or i between 452 and 500 or i between 880 and 1400 or i >= 7680";
    let question = |value| format!("select i, {value} from ({characters}) t order by i");
    let questions: Vec<_> = patterns.map(|it| format!("c ~ '{it}'")).chain(values).map(question).collect();
    let (cluster, mut wrong) = (Cluster::new().await, Vec::new());
    for (sql, theirs) in questions.iter().zip(postgres_answers(&questions)) {
        wrong.extend(difference(sql, &our_answer(&cluster, sql, Default::default()).await.unwrap(), &theirs.unwrap()));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn trim_keeps_to_its_side_however_it_is_written() {
    let cases = [
        ("select trim(leading 'xax', 'x'), trim(trailing 'xax', 'x'), trim(both 'xax', 'x')", "ax xa a"),
        ("select trim(leading from 'xax', 'x'), trim(trailing 'x' from 'xax'), trim('xax', 'x')", "ax xa a"),
        ("select '[' || trim(leading from ' a ') || trim(trailing ' b ') || trim(from ' c ') || ']'", "[a  bc]"),
        ("select trim('xay', 'x', 'y')", "!invalid"),
    ];
    Cluster::new().await.expect(&cases).await
}

#[tokio::test]
async fn a_cast_of_an_array_to_a_size_fits_each_item() {
    let cases = [
        ("select sum(x) from unnest(array[1.25, 2.35, null, 4]::numeric(3, 1)[]) x", "7.7"),
        (
            "select 1.3 = any(array[1.25]::numeric(3, 1)[]), (array[block / 4.0]::numeric(2)[])[1] from blocks where block = 7",
            "true 2",
        ),
        ("select (array['abc' || 'd']::varchar(2)[])[1]", "ab"),
        ("select array[123.4]::numeric(3, 1)[]", "!invalid"),
        ("select array_agg(block / 4.0 order by block)::numeric(9, 1)[] from blocks", "!cast its items"),
    ];
    Cluster::new().await.expect(&cases).await
}

#[tokio::test]
async fn rows_are_filtered_by_arithmetic_on_dates() {
    let days = "select count(*) from (select date '2025-03-25' + n d from generate_series(0, 9) n) days where";
    let cases = [(format!("{days} d > '2025-04-01'"), "2"), (format!("{days} d - date '2025-03-26' < 2"), "3")];
    Cluster::new().await.expect(&cases).await
}

#[tokio::test]
async fn a_limit_that_is_null_passes_no_row_beside_another_limit() {
    let cases = [
        "select count(*) from transfers where amount > null and amount > 5",
        "select count(*) from transfers where tx_index >= 0 and tx_index > null::bigint",
        "select count(*) from transfers where block_time > nullif(now(), now()) and block_time > '2020-01-01'",
        "select count(*) from (select *, null::bigint low from events) e where event_index > low and event_index >= 0",
        "select count(*) from (select * from events where topic1 > null) e where topic1 >= '0x0000000000000000000000000000000000000000000000000000000000000000'",
        "select count(*) from (select block, null::bigint low from blocks union all select block, block from blocks) b where low < block and block > 3",
    ];
    Cluster::new().await.expect(&cases.map(|sql| (sql, "0"))).await
}
