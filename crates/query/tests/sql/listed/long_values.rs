//! Everything in the table is given one long value for all the rows of a batch, as each argument that can be long.

use super::calls::{Call, Source};
use crate::{fixture::Cluster, process};
use query::supported::{Form, Kind, TABLE};
use query::{Ask, QueryError};
use std::time::Duration;

/// Copies of it for a batch take 1 GB.
const LONG: &str = "string_agg(lpad('', 4000, 'ab'), '' order by n)";

fn long_value(kind: Kind) -> Option<String> {
    let (value, rows) = match kind {
        Kind::Text => (LONG.into(), 30),
        Kind::Bytea => (format!("decode({LONG}, 'hex')"), 60),
        Kind::TextArray => ("array_agg(lpad('', 4000, 'ab') order by n)".into(), 30),
        Kind::IntegerArray => ("array_agg(n order by n)".into(), 30_000),
        _ => return None,
    };
    Some(format!("(select {value} from generate_series(1, {rows}) s(n))"))
}

fn queries(call: &Call) -> Vec<String> {
    let tuples = &call.tables()[0][1..3];
    let rows = format!("{}, generate_series(1, 8192)", call.table(tuples, Source::Columns, super::OURS));
    let with_long = |(nth, kind): (usize, Kind)| {
        let mut operands = call.operands(&tuples[0], Source::Columns, super::OURS);
        operands[nth] = long_value(kind)?;
        let (inside, after) = call.uses().first().map_or((("", ""), ""), |it| (it.inside, it.after));
        let value = call.written(&operands, inside, true);
        Some(format!("select count(distinct v) from (select {value} {after} v from {rows}) r"))
    };
    call.kinds.iter().copied().enumerate().filter_map(with_long).collect()
}

/// Runs a query for as long as its memory grows, so that a slow machine sees as much of that as a fast one.
async fn while_it_grows(cluster: &Cluster, sql: &str) -> Option<Result<(), QueryError>> {
    let mut asking = std::pin::pin!(cluster.ask(sql, Ask::default()));
    loop {
        let before = process::peak_mib();
        match process::within(Duration::from_millis(400), &mut asking).await {
            Some(outcome) => return Some(outcome.map(drop)),
            None if process::peak_mib() == before => return None,
            None => {}
        }
    }
}

#[tokio::test]
async fn nothing_that_is_listed_copies_a_long_value_without_limit_or_works_on_after_its_time() {
    process::alone(async {
        let cluster = process::roomy_cluster().await;
        let hurried =
            Cluster::empty(None, |it| (it.time_limit, it.memory_bytes) = (Duration::from_millis(400), 4 << 30)).await;
        let rows = TABLE.iter().filter(|row| row.form != Form::Rows);
        let calls = rows.flat_map(|row| row.names.iter().flat_map(move |name| Call::all(row, name)));
        let (mut tried, mut wrong) = (0, Vec::new());
        for sql in calls.flat_map(|call| queries(&call)) {
            let ended = while_it_grows(&cluster, &sql).await;
            let (is_slow, outcome) = (ended.is_none(), ended.unwrap_or(Ok(())));
            let code = outcome.as_ref().map_or_else(|error| error.code(), |()| "ok");
            assert!(["ok", "limit", "invalid"].contains(&code), "{sql}: {outcome:?}");
            tried += usize::from(code != "invalid");
            assert!(process::comes_to_rest().await, "{sql} goes on");
            if is_slow {
                hurried.ask(&sql, Ask::default()).await.ok();
                assert!(process::comes_to_rest().await, "{sql} goes on after its time");
            }
            let peak = process::take_peak_mib();
            wrong.extend((peak >= 400).then(|| format!("{sql} took {peak} MiB")));
        }
        assert!(wrong.is_empty(), "{}", wrong.join("\n"));
        assert!(tried > 150, "only {tried} were valid");
    })
    .await
}
