//! A period that ends past W is refused, and a query that is refused for its arithmetic is told what to add.

mod arithmetic;
mod finality;
mod functions;
mod promise;
mod remedy;
mod stable;

use crate::fixture::*;
use query::{Ask, QueryError};
use serde_json::Value;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    /// With the rows that it has when nothing is checked.
    Answered,
    /// If the message names conditions, the query is answered once they are added.
    Refused,
    /// Answered as it is, or with those conditions.
    Answerable,
}

async fn rows(cluster: &Cluster, sql: &str, ask: Ask) -> Result<Vec<String>, QueryError> {
    let answer = cluster.ask(sql, ask).await?;
    let mut rows: Vec<_> = answer["rows"].as_array().unwrap().iter().map(Value::to_string).collect();
    rows.sort();
    Ok(rows)
}

/// What is wrong, unless `sql` gets the `wanted` verdict.
async fn misjudged(cluster: &Cluster, sql: &str, wanted: Verdict) -> Option<String> {
    let mut answer = rows(cluster, sql, Ask::default()).await;
    match (&answer, wanted) {
        (Err(QueryError::PastWatermark(message)), Verdict::Refused | Verdict::Answerable) => {
            match remedy::followed(sql, message) {
                Some(mended) => answer = rows(cluster, &mended, Ask::default()).await,
                None if wanted == Verdict::Refused => return None,
                None => {}
            }
        }
        (_, Verdict::Refused) => return Some(format!("{sql:.600}\n  is not refused: {:?}", answer.err())),
        _ => {}
    }
    // Some queries divide by zero, in either case.
    let unchecked = rows(cluster, sql, Ask { provisional: true, ..at(W) }).await;
    let is_right = match (&answer, &unchecked) {
        (Err(error), Err(_)) => ["zero", "negative"].iter().any(|word| error.to_string().contains(word)),
        _ => answer == unchecked,
    };
    (!is_right).then(|| format!("{sql:.600}\n  {wanted:?}, but {:.400}", format!("{answer:?}")))
}

async fn assert_verdicts(cases: impl IntoIterator<Item = (impl AsRef<str>, Verdict)>) {
    assert!(time(W, 0).to_string().starts_with("2025-12-29"), "the queries count on this day");
    let (cluster, mut wrong) = (Cluster::strict().await, Vec::new());
    for (sql, wanted) in cases {
        wrong.extend(misjudged(&cluster, sql.as_ref(), wanted).await);
    }
    assert!(wrong.is_empty(), "{} were judged wrongly:\n{}", wrong.len(), wrong.join("\n"));
}

fn queries(file: &str) -> impl Iterator<Item = &str> {
    file.lines().filter(|line| !line.is_empty() && !line.starts_with("--"))
}

#[tokio::test]
async fn no_spelling_of_a_limit_past_the_watermark_is_answered() {
    assert_verdicts(queries(include_str!("past.sql")).map(|sql| (sql, Verdict::Refused))).await;
}

#[tokio::test]
async fn the_usual_queries_are_answered_with_no_limit() {
    assert_verdicts(queries(include_str!("unlimited.sql")).map(|sql| (sql, Verdict::Answered))).await;
}

#[tokio::test]
async fn other_queries_give_the_same_rows_with_the_condition_that_their_refusal_names() {
    let verdicts = |sql| [(sql, Verdict::Refused), (sql, Verdict::Answerable)];
    assert_verdicts(queries(include_str!("unlisted.sql")).flat_map(verdicts)).await;
}

#[tokio::test]
async fn questions_about_periods_that_are_over_get_answers_that_later_blocks_do_not_change() {
    let (cluster, mut wrong) = (Cluster::strict().await, Vec::new());
    for line in queries(include_str!("ended.sql")) {
        let mut sql = line.to_owned();
        if let [before, choice, after] = line.split(['{', '}']).collect::<Vec<_>>()[..]
            && let Some((refused, rewrite)) = choice.split_once('|')
        {
            wrong.extend(misjudged(&cluster, &[before, refused, after].concat(), Verdict::Refused).await);
            sql = [before, rewrite, after].concat();
        }
        let certified = rows(&cluster, &sql, Ask::default()).await;
        let is_right = certified.is_ok() && certified == rows(&cluster, &sql, provisional()).await;
        wrong.extend((!is_right).then(|| format!("{sql}\n  {certified:?}")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn the_manuals_conditions_are_answered_and_refused_as_it_says() {
    let mut cases = Vec::new();
    for line in include_str!("../../../../../docs/sql.md").lines() {
        let verdict = match line.rsplit('|').nth(1).map(str::trim) {
            Some("Answered") => Verdict::Answered,
            Some(outcome) if outcome.starts_with("Refused") => Verdict::Refused,
            _ => continue,
        };
        let parts = line.split('|').nth(2).unwrap().split('`').skip(1).step_by(2);
        let query = |part: &str| match part.starts_with("where") {
            true => format!("select count(*) from transfers {part}"),
            false => format!("select {part} from transfers"),
        };
        cases.extend(parts.map(|part| (query(part), verdict)));
    }
    assert!(cases.len() > 15, "the manual's table is not found");
    assert_verdicts(cases).await;
}

#[tokio::test]
async fn so_far_lifts_every_refusal_but_that_of_a_plain_limit_past_the_watermark() {
    let (cluster, mut wrong) = (Cluster::strict().await, Vec::new());
    for sql in queries(include_str!("past.sql")).chain(queries(include_str!("unlisted.sql"))) {
        let refusal = cluster.ask(sql, Ask::default()).await.err().map(|error| error.to_string()).unwrap_or_default();
        let is_right = match cluster.ask(sql, so_far()).await {
            Ok(answer) => refusal.contains("use --so-far") && answer["final"] == false,
            Err(error) => refusal.contains("sets a limit past") && error.to_string() == refusal,
        };
        wrong.extend((!is_right).then_some(sql));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn a_refusal_says_what_to_do() {
    let nested = (1..40).map(|nth| {
        format!(", c{nth}(n) as (select 1 union select a.n + 1 from c{nth} a, c{} b where a.n < b.n)", nth - 1)
    });
    let nested = format!("with recursive c0(n) as (select 1){} select * from c39", nested.collect::<String>());
    let cases = [
        (
            "select 1 from blocks, transfers t where t.block::text = '5' and blocks.block < 9",
            "!add `t.block <= 511` to the WHERE that reads transfers (",
        ),
        (
            r#"select sum(amount * ("B".block - transfers.block)) from blocks "B", transfers"#,
            r#"!add `"B".block <= 511` to the WHERE that reads blocks, and `transfers.block <= 511` to the WHERE"#,
        ),
        ("select 1 from blocks where block <= 512", "!sets a limit past the watermark, block 511"),
        ("select 1 from blocks where block <= 1 / 0", "!invalid"),
        (&nested, "!limit"),
    ];
    Cluster::strict().await.expect(&cases).await;
}

#[tokio::test]
async fn a_named_bound_does_not_close_a_table() {
    let cluster = Cluster::strict().await;
    for bound in [at(W), at(100)] {
        assert_eq!(cluster.outcome("select sum(amount * (600 - block)) from transfers", bound).await, "past_watermark");
    }
}

#[tokio::test]
async fn a_month_without_its_year_and_a_period_that_is_counted_from_data_are_refused() {
    let tests = [
        "time >= '2025-12-01' and extract(month from time) = 3",
        "time >= '2025-12-01' and extract(quarter from time) = 1",
        "time >= '2025-12-01' and extract(day from time) = 31",
        "time >= '2025-12-29' and extract(isodow from time) = 5",
        "time >= '2025-12-01' and to_char(time, 'Mon') = 'Mar'",
        "time >= '2025-12-01' and to_char(time, 'Mon') <> 'Nov'",
        "time >= '2025-12-01' and left(to_char(time, 'Mon YYYY'), 3) <> 'Nov'",
        "extract(month from time) = (select extract(month from max(time)) from blocks)",
        "(block - (select min(block) from blocks)) / 600 <> 1",
        "block - 600 < (select min(block) from blocks)",
        "date_trunc('month', time) <> (select date_trunc('month', max(time)) + interval '1 month' from blocks)",
        "time >= (select date_trunc('month', max(time)) from blocks)",
    ];
    assert_verdicts(tests.map(|test| (format!("select count(*) from blocks where {test}"), Verdict::Refused))).await;
}

#[tokio::test]
async fn a_narrow_cast_of_a_block_is_judged_as_the_block_is() {
    for cast in ["smallint", "numeric(8, 0)", "numeric(3, 0)"] {
        let cases = [
            ("<> 0", Verdict::Answered),
            ("<= 511", Verdict::Answered),
            ("<= 600", Verdict::Refused),
            ("/ 300 <> 2", Verdict::Refused),
        ];
        assert_verdicts(
            cases.map(|(test, verdict)| (format!("select count(*) from blocks where block::{cast} {test}"), verdict)),
        )
        .await;
    }
}
