//! Every answer ends at its bound, and asking past W is refused.

use crate::fixture::*;
use corvid::{B256, Span};
use ledger::{Command, DecoderVersion, FundsVersion, Ledger};
use query::{Ask, Param};
use serde_json::json;

const COUNT: &str = "select count(*), max(block) from (select block from events where tx_index >= 0)";

#[tokio::test]
async fn answers_end_at_their_bound_and_name_it() {
    let cluster = Cluster::strict().await;
    let provisional_at = |block| Ask { provisional: true, ..at(block) };
    for (ask, block) in [
        (Ask::default(), W),
        (at(W), W),
        (at(300), 300),
        (at(time(300, 0)), 300),
        (at(time(300, -1)), 299),
        (at(time(320, -1)), 319),
        (at(time(W, -1)), W - 1),
        (at(time(W, 0)), W),
        (provisional(), LINKED),
        (provisional_at(515), 515),
    ] {
        let answer = cluster.ask(COUNT, ask).await.unwrap();
        let events = events_in(Span::new(0, block + 1));
        assert_eq!(answer["rows"], json!([[events, block]]), "{ask:?}");
        assert_eq!((&answer["block"], &answer["block_hash"]), (&json!(block), &json!(header(block).hash())));
        assert_eq!(answer["certified"], !ask.provisional);
        assert_eq!(cluster.ask("select count(*) from events", ask).await.unwrap()["rows"], json!([[events]]));
    }
    for ask in
        [at(W + 1), at(u64::MAX), at(time(W, 1)), at("2999-01-01Z"), provisional_at(LINKED + 1), provisional_at(531)]
    {
        assert_eq!(cluster.outcome("select 1", ask).await, "past_watermark", "{ask:?}");
    }
    assert_eq!(cluster.outcome("select 1", at(time(0, -1))).await, "invalid");
}

#[tokio::test]
async fn limits_past_the_watermark_are_refused_in_every_form() {
    let cluster = Cluster::strict().await;
    // Each is a query whose limit admits block N and nothing later.
    let on_blocks = [
        "events where block <= N",
        "events where block < N + 1",
        "events where N >= block",
        "events where block > N - 1",
        "events where block >= N",
        "events where block = N",
        "events where block = 'N'",
        "events where block <= N.5",
        "events where block < (N * 1e30 + 1) / 1e30",
        "events where block between 5 and N",
        "events where block in (1, 2, 3, 4, N)",
        "events where block = any(array[1, N])",
        "events where not block > N",
        "events where not (block < N or tx_index = 1)",
        "events where block = 1 or (block = N and tx_index = 0)",
        "events where (block, tx_index) > (N, 3)",
        "events where block - N <= 0",
        "events where 1000 - block >= 1000 - N",
        "events where block::numeric <= N",
        "events where block::int <= N",
        "events where block in (select unnest(array[1, N]))",
        "events, unnest(array[1, N]) t(b) where block = b",
        "events join generate_series(1, N) t(b) on block = b",
        "events where block <= (select N)",
        "events where block in (select * from (values (1), (N)))",
        "events where block <= N and false",
        "(select block as b from transfers order by amount limit 5) t where b <= N",
        "(select block + 1 as b from tx_counts union all select 0) t where b <= N + 1",
        "(select 1 from undecoded group by block having block <= N)",
        "(select 1 from undecoded group by rollup (tx_index, block) having block <= N)",
        "(select token from approvals group by token having max(block) >= N)",
        "(select count(*) filter (where block <= N) from blocks)",
        "(with p as (select N as last) select 1 from blocks, p where block <= last)",
        "blocks full join transfers using (block) where block <= N",
        "blocks join (values (N)) v(block) using (block)",
        "blocks b left join gaps g on g.block = b.block and b.block <= N",
        "gaps where exists (select 1 from blocks where blocks.block = N)",
        "blocks where block <= (select last from (values (1, N)) p(k, last) where k = committed_events)",
        "blocks where block <= (select last from (values (1, N)) p(k, last) where k = committed_events limit 1)",
        "(select 1 from blocks having percentile_disc(0.5) within group (order by block) <= N)",
        "blocks where nullif(block, 0) <= N",
        "blocks b where exists (select 1 from blocks c where c.block = b.block and b.block <= N)",
    ];
    let on_times = [
        "blocks where time <= 'N'",
        "blocks where time >= timestamptz 'N'",
        "blocks where time between '2001-01-01' and 'N'",
        "blocks where time + interval '1 day' <= 'N'::timestamp + interval '1 day'",
        "transfers where block_time = 'N'",
        "transfers t where (select time from blocks b where b.block = t.block) <= 'N'",
        "transfers join blocks using (block) where 'N' >= time",
    ];
    let within = |form: &str, limit: String, wanted: &'static str| {
        (format!("select count(*) >= 0 from {}", form.replace('N', &limit)), wanted)
    };
    let mut cases = Vec::new();
    for (step, wanted) in [(0, "true"), (1, "!past_watermark")] {
        cases.extend(on_blocks.map(|form| within(form, (W + step).to_string(), wanted)));
        cases.extend(on_times.map(|form| within(form, time(W, step as i64).to_string(), wanted)));
    }
    cluster.expect(&cases).await;
}

#[tokio::test]
async fn the_last_item_of_a_long_list_counts() {
    let mut cases = Vec::new();
    for (last, wanted) in [(W, "true"), (W + 1, "!sets a limit past")] {
        let items = (0..5000).map(|nth| nth % W).chain([last]).map(|block| format!("({block})"));
        let items = items.collect::<Vec<_>>().join(",");
        let forms = [
            format!("blocks where block in ({items})"),
            format!("blocks join (values {items}) v(b) on block = b"),
            format!("blocks join (values {items}) v(b) on block + 1 = b + 1"),
            format!("blocks where block in (select b * 1.0 from (values {items}) v(b))"),
        ];
        cases.extend(forms.map(|form| (format!("select count(*) > 0 from {form}"), wanted)));
    }
    Cluster::strict().await.expect(&cases).await;
}

#[tokio::test]
async fn parameters_are_limits_too() {
    let cluster = Cluster::strict().await;
    let session = cluster.engine().session(cluster.engine().pin(Ask::default()).await.unwrap(), &user(None));
    let [number, text] = [Param::Number, Param::Text].map(|kind| move |value: &str| kind(value.into()));
    for (condition, within, past) in [
        ("block <= $1", number("511"), number("512")),
        ("block <= $1", text("511"), text("512")),
        ("block <= coalesce($1, 999999)", number("511"), Param::Null),
        ("block = any($1)", Param::List(vec![number("511")]), Param::List(vec![number("5"), number("512")])),
        ("time < $1", text("2025-12-29"), text("2025-12-30")),
        ("time::date <= $1::date + 1", text("2025-12-27"), text("2025-12-28")),
        ("to_char(time, 'YYYY-MM') = $1", text("2025-11"), text("2025-12")),
        ("time::text like $1", text("2025-11%"), text("2026-01%")),
        ("to_char(time, 'Mon YYYY') = 'Dec 2025' and block <= $1", number("511"), number("512")),
    ] {
        let sql = format!("select count(*) from blocks where {condition}");
        let refusal = async |param| session.run(&*sql, vec![param]).await.err().map(|error| error.code());
        assert_eq!((refusal(within).await, refusal(past).await), (None, Some("past_watermark")), "{sql}");
    }
}

#[tokio::test]
async fn at_cuts_a_larger_limit_of_the_figures_so_far_but_does_not_excuse_one_past_w() {
    let cluster = Cluster::strict().await;
    let early = Ask { so_far: true, ..at(100) };
    let answer = cluster.ask("select max(block) from blocks where block <= 400", early).await.unwrap();
    assert_eq!([&answer["rows"], &answer["block"], &answer["final"]], [&json!([[100]]), &json!(100), &json!(false)]);
    assert_eq!(cluster.outcome("select 1 from blocks where block <= 600", at(100)).await, "past_watermark");
}

#[tokio::test]
async fn provisional_answers_stop_at_a_hole_but_list_every_record() {
    let cluster = Cluster::strict().await;
    let rows = async |sql| cluster.ask(sql, provisional()).await.unwrap()["rows"].take();
    assert_eq!(rows("select max(block) from events where block <= 9999").await, json!([[LINKED]]));
    assert_eq!(
        rows("select count(*), max(block) from blocks where time > '2001-01-01'").await,
        json!([[LINKED + 6, 534]])
    );
    let gaps = cluster.rows("select block, tx_index, event_index, kind from gaps").await;
    assert_eq!(gaps, json!([[520, 3, 1, "missing"], [520, 3, 2, "missing"]]));
}

#[tokio::test]
async fn an_answer_that_reads_the_open_gaps_is_not_certified() {
    let cluster = Cluster::strict().await;
    for (sql, is_certified) in [
        ("select * from gaps", false),
        ("select count(*) from blocks where block not in (select block from gaps)", false),
        ("with open as (select kind from gaps g) select (select count(*) from open)", false),
        ("with gaps as (select 1 as n) select * from gaps, funds", true),
        ("with recursive gaps(n) as (select 1 union all select n + 1 from gaps where n < 3) select * from gaps", true),
    ] {
        assert_eq!(cluster.ask(sql, Ask::default()).await.unwrap()["certified"], is_certified, "{sql}");
    }
}

#[tokio::test]
async fn filters_on_blocks_and_times_select_exactly() {
    let count = |condition: String, span| {
        (format!("select count(*), count(tx_hash) from events where {condition}"), format!("{0} {0}", events_in(span)))
    };
    let (from, to) = (time(300, 0), time(400, 0));
    let day = |block| time(block, 0).to_string()[..10].to_owned();
    let that_day: Vec<u64> = (0..=W).filter(|&block| day(block) == day(300)).collect();
    let in_tokyo = from.in_tz("Asia/Tokyo").unwrap().datetime();
    let cases = [
        count(format!("block_time::date = '{}'", day(300)), Span::new(that_day[0], that_day[that_day.len() - 1] + 1)),
        count(format!("block_time::date < '{}'", day(300)), Span::new(0, that_day[0])),
        count(format!("block_time < date '{}'", day(300)), Span::new(0, that_day[0])),
        count(format!("block_time at time zone 'Asia/Tokyo' < '{in_tokyo}'"), Span::new(0, 300)),
        count(format!("block_time >= '{}'", from + jiff::SignedDuration::from_micros(1)), Span::new(301, W + 1)),
        count(format!("block_time > to_timestamp({})", from.as_second()), Span::new(300, W + 1)),
        count(format!("block_time <= to_timestamp({})", from.as_second()), Span::new(0, 300)),
        count("block > 299 and block < 400".into(), Span::new(300, 400)),
        count("block between 300 and 350 or block in (351, 352, 353, 354) or block = 320".into(), Span::new(300, 355)),
        count("block > -5 and block <= 1e2".into(), Span::new(0, 101)),
        count("block not between 0 and 499".into(), Span::new(500, W + 1)),
        count("block < 5 and block > 6".into(), Span::new(0, 0)),
        count(format!("block_time >= '{from}' and block_time < '{to}'"), Span::new(300, 400)),
        count(format!("block_time > '{from}' and block_time <= '{to}'"), Span::new(301, 401)),
        count(format!("block_time = '{to}' or block = 401"), Span::new(400, 402)),
        count(
            format!("block in (select block from blocks where time between '{from}' and '{to}')"),
            Span::new(300, 401),
        ),
    ];
    Cluster::strict().await.expect(&cases).await;
}

#[tokio::test]
async fn only_gaps_and_registries_are_answered_before_a_checkpoint_or_while_restoring() {
    let empty = Cluster::empty(None, |_| {}).await;
    let restoring = Cluster::empty(Some(W), |_| {}).await;
    for cluster in [&empty, &restoring] {
        assert_eq!(cluster.outcome("select count(*) from events", Ask::default()).await, "unavailable");
        assert_eq!(cluster.outcome("select count(*) from events", provisional()).await, "unavailable");
        let answer = cluster.ask("select count(*) from gaps, funds", Ask::default()).await.unwrap();
        assert_eq!((&answer["block"], &answer["certified"]), (&json!(null), &json!(false)));
    }
    assert_eq!(empty.outcome("select * from blocks", provisional()).await, "ok");
    assert_eq!(empty.outcome("select 1", at(5)).await, "past_watermark");
    assert_eq!(restoring.outcome("select * from blocks", provisional()).await, "unavailable");
    assert_eq!(restoring.outcome("select 1", at(5)).await, "unavailable");
}

#[tokio::test]
async fn a_conflict_takes_disputed_blocks_out_of_certified_answers() {
    let cluster = Cluster::strict().await;
    let mut view = cluster.ledger.view();
    let other = simulator().checkpoint(W);
    std::sync::Arc::make_mut(&mut view).log.conflict =
        Some(ledger::Conflict { lower: corvid::Checkpoint { hash: B256::ZERO, ..other }, other });
    let resolve = async |ask| {
        query::Bound::resolve(view.clone(), &*cluster.store, ask).await.map(|bound| (bound.block, bound.certified))
    };
    assert_eq!(resolve(Ask::default()).await, Ok((W - 64, true)));
    assert_eq!(resolve(at(W - 63)).await.unwrap_err().code(), "past_watermark");
    assert_eq!(resolve(provisional()).await, Ok((LINKED, false)));
}

#[tokio::test]
async fn a_certified_checkpoint_has_its_signature_from_the_first_or_is_not_answered() {
    let (cluster, sql) =
        (Cluster::strict().await, "select checkpoint_signature from blocks where block in (62, 63) order by block");
    assert_eq!(cluster.rows(sql).await, json!([[null], [simulator().checkpoint(63).signature]]));
    assert_eq!(cluster.rows("select count(checkpoint_signature) from blocks").await, json!([[8]]));

    let mut view = cluster.ledger.view();
    std::sync::Arc::make_mut(&mut view).log.checkpoints.remove(&63);
    let unserved =
        async { to_json(cluster.engine().sql(view, sql, Ask::default(), &user(None), Vec::new()).await?).await };
    assert_eq!(unserved.await.unwrap_err().code(), "unavailable");
}

#[tokio::test]
async fn naming_versions_gives_an_earlier_answer_again() {
    let cluster = Cluster::strict().await;
    cluster.ledger.apply(Command::ImportFunds([("beta".into(), Vec::new())].into())).unwrap();
    let funds = |version| Ask { funds_version: Some(FundsVersion(version)), ..Ask::default() };
    assert_eq!(cluster.rows("select count(*) from funds").await, json!([[1]]));
    assert_eq!(cluster.ask("select count(*) from funds", funds(1)).await.unwrap()["rows"], json!([[2]]));
    assert_eq!(cluster.outcome("select 1", funds(3)).await, "invalid");
    let decoder = |version| Ask { decoder_version: Some(DecoderVersion(version)), ..Ask::default() };
    let undecoded =
        async |ask| cluster.ask("select count(*) from undecoded", ask).await.unwrap()["rows"][0][0].as_u64();
    assert!(undecoded(decoder(0)).await > undecoded(Ask::default()).await);
    assert_eq!(cluster.outcome("select 1", decoder(99)).await, "invalid");
}
