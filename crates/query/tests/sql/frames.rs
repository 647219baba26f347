//! Frames of every kind with every pair of ends. Each gives PostgreSQL's rows, or is refused.

use crate::fixture::*;
use crate::postgres::{difference, our_answer, postgres_answers};

/// Two rows a day from late January, so that a month is added to the 29th, the 30th and the 31st, and some have no time.
const TIMES: &str = "case when n % 37 > 0 then timestamp '2025-01-20' + n * interval '13 hours' end";

fn totals(key: &str, frame: &str) -> String {
    format!(
        "select n, count(*) over w, sum(n) over w, min(n) over w, max(n) over w
        from (select n, {key} as k from generate_series(1, 150) s(n)) t window w as (order by {frame}) order by n"
    )
}

#[tokio::test]
async fn a_frame_that_may_start_after_it_ends_is_refused() {
    let (late, negative) = ("!may start after it ends", "!may be negative");
    let cases = [
        ("range between '30 days' following and '1 month' following", late),
        ("range between '1 month' preceding and '90 days' preceding", late),
        ("range between '1 month' preceding and '28 days 1 second' preceding", late),
        ("range between '48 hours' following and '1 day' following", late),
        ("range between '366 days' following and '1 year' following", late),
        ("range interval '-1 second' preceding", negative),
        ("range between current row and '1 month -40 days' following", negative),
        ("range between '1 day -25 hours' preceding and unbounded following", negative),
        ("range between current row and '900000 years' following", "!years at most"),
        ("rows between 3 following and 2 following", late),
        ("groups between 2 preceding and 10 preceding", late),
        ("range between '28 days' following and '1 month' following", "0"),
        ("range between '1 day' preceding and '24 hours' preceding", "0"),
        ("range between '3 months' preceding and '1 month' preceding", "0"),
    ];
    let least_count = |frame| format!("select min(c) from ({}) t(n, c)", totals(TIMES, &format!("k {frame}")));
    Cluster::new().await.expect(&cases.map(|(frame, wanted)| (least_count(frame), wanted))).await;
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn every_pair_of_a_frames_ends_gives_the_rows_that_postgres_gives_or_is_refused() {
    let counts = ["0", "2", "10", "200", "9223372036854775807"].map(String::from).to_vec();
    let intervals = ["0 days", "25 hours", "1 day", "28 days", "30 days", "1 month", "-1 day", "1 month -29 days"];
    let intervals = intervals.iter().chain(&["900000 years"]).map(|it| format!("interval '{it}'")).collect::<Vec<_>>();
    let (gapped, dates) = ("nullif(n / 2 * 3, 30)", format!("({TIMES})::date"));
    let floats = "case n when 5 then 'NaN' when 6 then 'Infinity' when 7 then '-Infinity' else n::float8 / 3 end";
    let kinds = [
        ("n", "rows", &counts),
        (gapped, "groups", &counts),
        (gapped, "range", &counts),
        (floats, "range", &["0", "0.5", "10", "1e308"].map(String::from).to_vec()),
        (TIMES, "range", &intervals),
        (&dates, "range", &intervals),
    ];
    let mut questions = Vec::new();
    for (key, units, offsets) in kinds {
        let sides = offsets.iter().map(String::as_str).chain(["unbounded"]);
        let sides = sides.flat_map(|offset| [format!("{offset} preceding"), format!("{offset} following")]);
        let ends: Vec<_> = sides.chain(["current row".into()]).collect();
        for (start, end) in ends.iter().flat_map(|start| ends.iter().map(move |end| (start, end))) {
            let frame = |order| totals(key, &format!("k {order} {units} between {start} and {end}"));
            questions.extend(["asc", "desc"].map(frame));
        }
    }
    let (cluster, mut answered, mut wrong) = (Cluster::new().await, 0, Vec::new());
    for (sql, theirs) in questions.iter().zip(postgres_answers(&questions)) {
        match (our_answer(&cluster, sql, Default::default()).await, theirs) {
            (Err(error), _) if ["invalid", "unsupported"].contains(&error.code()) => {}
            (Err(error), _) => wrong.push(format!("{sql}\n  {error}")),
            // PostgreSQL fails where a row's number or a key plus its offset is out of range.
            (Ok(_), None) if sql.contains("9223372036854775807") => {}
            (Ok(_), None) => wrong.push(format!("{sql}\n  PostgreSQL refuses it")),
            (Ok(ours), Some(theirs)) => {
                answered += 1;
                wrong.extend(difference(sql, &ours, &theirs));
            }
        }
    }
    assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(answered > questions.len() / 5, "only {answered} of {} were answered", questions.len());
}
