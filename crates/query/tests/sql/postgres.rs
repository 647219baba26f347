//! Seeded audit questions, whose answers must equal PostgreSQL's over the same events.
//!
//! `LEDGERPROOF_TEST_POSTGRES` is the URL of a server, and `psql` must be on the path. Only temporary tables are made.
//! PostgreSQL gets the raw events from the simulator and decodes the transfers itself.

use crate::fixture::*;
use alloy_primitives::hex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::fmt::Write;

const ROUNDS: usize = 8;

const SCHEMA: &str = r"
create temp table blocks (block bigint, time timestamptz, committed_events bigint);
create temp table events (block bigint, tx_index bigint, event_index bigint, tx_hash text, contract text,
    topic0 text, topic1 text, topic2 text, topic3 text, data text, block_time timestamptz);
create temp table funds (fund text, wallet text);
create function pg_temp.word(data text) returns numeric language sql as $$
    select sum(get_byte(decode(substr(data, 3), 'hex'), i) * trunc(power(256::numeric, 31 - i))) from generate_series(0, 31) i $$;
set timezone = 'UTC';
";

const DECODE: &str = "
create temp table transfers as
select block, tx_index, event_index, tx_hash, contract as token, '0x' || right(topic1, 40) as sender,
    '0x' || right(topic2, 40) as recipient, pg_temp.word(data) as amount, block_time
from events
where topic0 = '0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef' and topic3 is null
    and length(data) = 66 and topic1 ~ '^0x0{24}' and topic2 ~ '^0x0{24}';
create index on events (block);
create index on transfers (block);
analyze;
";

/// Every question orders its rows fully.
const QUESTIONS: &str = include_str!("questions.sql");

fn load() -> String {
    let (mut headers, mut events) = (String::new(), String::new());
    for block in &blocks()[..=W as usize] {
        let height = block.header.height;
        writeln!(headers, "{height},{},{}", time(height, 0), block.header.event_count).unwrap();
        for event in block.events().map(Result::unwrap) {
            let topics: Vec<_> =
                (0..4).map(|nth| event.topics.get(nth).map(hex::encode_prefixed).unwrap_or_default()).collect();
            let [tx_hash, contract, data] =
                [&event.tx_hash[..], &event.contract[..], event.data].map(hex::encode_prefixed);
            writeln!(
                events,
                "{height},{},{},{tx_hash},{contract},{},{data},{}",
                event.tx_index,
                event.event_index,
                topics.join(","),
                time(height, 0)
            )
            .unwrap();
        }
    }
    let copy = |table, rows: &str| format!("copy {table} from stdin csv;\n{rows}\\.\n");
    let funds = format!("alpha,{ALICE}\nbeta,{BOB}\n");
    [SCHEMA, &copy("blocks", &headers), &copy("events", &events), &copy("funds", &funds), DECODE].concat()
}

/// What a script prints.
pub fn psql(script: &str) -> String {
    let url = std::env::var("LEDGERPROOF_TEST_POSTGRES").expect("LEDGERPROOF_TEST_POSTGRES names a server");
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, script).unwrap();
    let flags = ["-XqAt", "--pset=null=null", "--set=ON_ERROR_STOP=1", "--file"];
    let output = std::process::Command::new("psql").args(flags).arg(file.path()).arg(url).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Each question's rows, or `None` if PostgreSQL refuses it.
pub fn postgres_answers(questions: &[String]) -> Vec<Option<Vec<String>>> {
    let asking: String = questions.iter().map(|sql| format!("{sql};\n\\echo :ERROR END\n")).collect();
    let output = psql(&(load() + "\\unset ON_ERROR_STOP\n" + &asking));
    let rows = |answer: &str| Some(answer.strip_suffix("false")?.lines().map(line).collect());
    let answers: Vec<_> = output.split_terminator(" END\n").map(rows).collect();
    assert_eq!(answers.len(), questions.len());
    answers
}

pub async fn our_answer(cluster: &Cluster, sql: &str, ask: query::Ask) -> Result<Vec<String>, query::QueryError> {
    let answer = cluster.ask(sql, ask).await?;
    Ok(answer["rows"].as_array().unwrap().iter().map(|row| line(&joined(row.as_array().unwrap(), "|"))).collect())
}

pub fn difference(sql: &str, ours: &[String], theirs: &[String]) -> Option<String> {
    let row = (0..ours.len().max(theirs.len())).find(|&row| ours.get(row) != theirs.get(row))?;
    Some(format!("{}\n  row {row}: {:?}\n  expected: {:?}", sql.trim(), ours.get(row), theirs.get(row)))
}

/// The amount, token and recipient of each transfer.
pub async fn samples(cluster: &Cluster) -> Vec<[String; 3]> {
    let sql = "select amount, token, recipient from transfers order by block, tx_index, event_index";
    serde_json::from_value(cluster.rows(sql).await).unwrap()
}

/// Puts values in place of `$A` and `$B` (blocks), `$M` (a moment), `$N` (an amount), `$T` (a token) and `$W` (a wallet).
pub fn filled(question: &str, [amount, token, wallet]: &[String; 3], first: u64, last: u64) -> String {
    let quoted = [("$M", &time(first, 0).to_string()), ("$T", token), ("$W", wallet)];
    let question = question.replace("$A", &first.to_string()).replace("$B", &last.to_string()).replace("$N", amount);
    quoted.iter().fold(question, |question, (name, value)| question.replace(name, &format!("'{value}'")))
}

pub fn line(row: &str) -> String {
    row.split('|').map(plain).collect::<Vec<_>>().join("|")
}

/// PostgreSQL pads a fraction with zeros, and spells truth differently.
fn plain(cell: &str) -> &str {
    match cell {
        "true" => "t",
        "false" => "f",
        _ if cell.contains('.') && !cell.contains(':') => cell.trim_end_matches('0').trim_end_matches('.'),
        _ => cell,
    }
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn audit_questions_get_the_answers_that_postgres_gives() {
    let clusters = [Cluster::new().await, Cluster::wide().await];
    let (samples, mut rng, mut questions) = (samples(&clusters[0]).await, StdRng::seed_from_u64(7), Vec::new());
    for question in std::iter::repeat_n(QUESTIONS, ROUNDS).flat_map(|all| all.trim().split_terminator(';')) {
        let sample = samples.choose(&mut rng).unwrap();
        let first = if rng.random() { 0 } else { rng.random_range(0..W) };
        questions.push(filled(question, sample, first, rng.random_range(first..=W)));
    }
    let answers: Vec<_> = postgres_answers(&questions).into_iter().map(Option::unwrap).collect();
    assert!(answers.iter().filter(|rows| rows.is_empty()).count() < answers.len() / 5, "too many answers are empty");
    let mut wrong = Vec::new();
    for (sql, theirs) in questions.iter().zip(answers) {
        for cluster in &clusters {
            let ours =
                our_answer(cluster, sql, Default::default()).await.unwrap_or_else(|error| vec![error.to_string()]);
            wrong.extend(difference(sql, &ours, &theirs));
        }
    }
    assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
}
