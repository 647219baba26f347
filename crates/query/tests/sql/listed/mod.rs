//! Everything in the table of supported SQL is compared with PostgreSQL. See `postgres` for the server.
//!
//! An answer must be PostgreSQL's. A refusal is allowed, but each name, signature, kind of argument and modifier must be
//! compared at least once from each source. `LEDGERPROOF_TEST_NAME=lpad` tries one name.

mod calls;
mod long_values;
mod manual;
mod samples;

use crate::fixture::*;
use crate::postgres::psql;
use bigdecimal::BigDecimal;
use calls::{Call, Source};
use futures::{StreamExt, stream};
use query::supported::{Form, TABLE};
use samples::Sample;
use std::collections::BTreeSet;

const QUERIES_AT_ONCE: usize = 8;
const SOURCES: [Source; 3] = [Source::Constants, Source::Columns, Source::Spread];

const OURS: fn(&Sample) -> &str = |sample| &sample.ours;
const THEIRS: fn(&Sample) -> &str = |sample| &sample.theirs;

type Rows = Vec<Vec<String>>;

/// What PostgreSQL gave: rows, or an SQLSTATE.
type Expected = Result<Rows, String>;

fn ask_postgres(queries: &[String]) -> Vec<Expected> {
    let asking: String = queries.iter().map(|sql| format!("{sql};\n\\echo :SQLSTATE END\n")).collect();
    let setup = "set timezone = 'UTC';\n\\pset fieldsep '\\x1f'\n\\pset recordsep '\\x1e'\n\\unset ON_ERROR_STOP\n";
    let output = psql(&format!("{setup}select upper('é');\n{asking}"));
    let output = output.strip_prefix("É\n").expect("the server must have the locale C.UTF-8");
    let read = |answer: &str| match answer.split_at(answer.len() - 5) {
        ("", "00000") => Ok(Vec::new()),
        (rows, "00000") => {
            let cells = |row: &str| row.split('\x1f').map(String::from).collect();
            Ok(rows[..rows.len() - 1].split('\x1e').map(cells).collect())
        }
        (_, state) => Err(state.into()),
    };
    let answers: Vec<_> = output.split_terminator(" END\n").map(read).collect();
    assert_eq!(answers.len(), queries.len());
    answers
}

/// A number may have digits beyond PostgreSQL's, and a float may differ in its last two.
fn is_same(ours: &str, theirs: &str, is_number: bool) -> bool {
    let spelt = |cell: &str| match cell {
        "true" => "t".to_string(),
        "false" => "f".to_string(),
        "inf" | "-inf" => cell.replace("inf", "Infinity"),
        other => other.replace(r"\x", "0x"),
    };
    let (Ok(one), Ok(other), true) = (ours.parse::<BigDecimal>(), theirs.parse::<BigDecimal>(), is_number) else {
        return spelt(ours) == spelt(theirs);
    };
    // PostgreSQL rounds a quotient to 16 digits or more, a power to 16 places, and a float as it does here.
    let (error, is_float) = ((&one - &other).abs(), [ours, theirs].iter().any(|it| it.contains('e')));
    let unit = |places: i64| BigDecimal::new(1.into(), places);
    one == other
        || !is_float && other.digits() >= 16 && error < unit(other.fractional_digit_count())
        || !is_float && other.fractional_digit_count() >= 16 && error < unit(16)
        || (is_float || theirs.contains('.') && other.digits() >= 15) && error <= other.abs() * unit(14)
}

/// The results by which a value of this type is compared. Half of a number shows whether it can have a fraction.
fn results(call: &str, their_type: &str, is_halved: bool) -> Vec<String> {
    // The text of most numbers with a fraction is refused.
    let cast = if ["numeric", "double precision"].contains(&their_type.trim_end_matches("[]")) { "" } else { "::text" };
    match their_type {
        array if array.ends_with("[]") => {
            (1..=4).map(|nth| format!("({call})[{nth}]{cast}")).chain([format!("cardinality({call})::text")]).collect()
        }
        number if is_number(number) && is_halved => vec![format!("({call}){cast}"), format!("(({call}) / 2){cast}")],
        _ => vec![format!("({call}){cast}")],
    }
}

fn is_number(their_type: &str) -> bool {
    ["smallint", "integer", "bigint", "numeric", "double precision"].contains(&their_type.trim_end_matches("[]"))
}

/// A function's arguments, and what PostgreSQL makes of them.
struct Case {
    tuple: Vec<Sample>,
    is_quoted: bool,
    their_type: String,
    expected: Expected,
}

fn types_in_postgres(queries: &[String]) -> impl Iterator<Item = String> + use<> {
    ask_postgres(queries).into_iter().map(|name| name.unwrap_or_default().concat().concat())
}

/// The cases of each call of a function, an operator or a cast.
fn function_cases(calls: &[Call]) -> Vec<Vec<Case>> {
    let (mut tuples, mut written) = (Vec::new(), Vec::new());
    for (nth, call) in calls.iter().enumerate() {
        for (is_quoted, all) in [(false, call.tuples()), (true, call.quoted_tuples())] {
            written.extend(all.iter().map(|tuple| call.plain(tuple, Source::Constants, false)));
            tuples.extend(all.into_iter().map(|tuple| (nth, is_quoted, tuple)));
        }
    }
    let typing: Vec<_> = written.iter().map(|call| format!("select pg_typeof({call})")).collect();
    let types: Vec<_> = types_in_postgres(&typing).collect();
    let query = |(call, name): (&String, &String)| format!("select {}", results(call, name, true).join(", "));
    let answers = ask_postgres(&written.iter().zip(&types).map(query).collect::<Vec<_>>());
    let mut cases: Vec<_> = calls.iter().map(|_| Vec::new()).collect();
    for ((nth, is_quoted, tuple), (their_type, expected)) in tuples.into_iter().zip(types.into_iter().zip(answers)) {
        cases[nth].push(Case { tuple, is_quoted, their_type, expected });
    }
    cases
}

/// A query with aggregates or windows, as each side writes it.
struct Total {
    sql: Sample,
    source: Source,
    is_number: bool,
    covers: Vec<String>,
}

fn totals(calls: &[Call]) -> Vec<Total> {
    let written = |call: &Call, using: &calls::Use, tuple: &[Sample], source, side| {
        format!("{} {}", call.written(&call.operands(tuple, source, side), using.inside, true), using.after)
    };
    let typing = |call: &Call| {
        let [table, ..] = call.tables();
        let first = written(call, &call.uses()[0], &table[1], Source::Columns, THEIRS);
        format!("select pg_typeof({first}) from {} limit 1", call.table(&table, Source::Columns, THEIRS))
    };
    let (mut totals, mut names) = (Vec::new(), BTreeSet::new());
    for (call, their_type) in calls.iter().zip(types_in_postgres(&calls.iter().map(typing).collect::<Vec<_>>())) {
        let (tables, uses) = (call.tables(), call.uses());
        let ([ordinary, extreme, nulls], is_first) = (&tables, names.insert(call.name));
        // Uses with the same clauses share a query. The first call of each name has every use from every source.
        let all: BTreeSet<_> = uses.iter().map(|using| (using.tail, using.inside.0)).collect();
        let few = |count| all.iter().copied().filter(|it| !it.0.starts_with("where")).take(count).collect::<Vec<_>>();
        let mut plans = vec![(Source::Spread, ordinary, few(all.len())), (Source::Columns, extreme, few(2))];
        plans.extend([Source::Constants, Source::Columns].map(|source| (source, ordinary, few(1))));
        if is_first {
            let columns =
                [ordinary, extreme, nulls].into_iter().flat_map(|it| [(Source::Columns, it), (Source::Spread, it)]);
            let sources = columns.chain([(Source::Constants, ordinary)]);
            plans = sources.map(|(source, table)| (source, table, all.iter().copied().collect())).collect();
        }
        for (source, table, groups) in plans {
            for (tail, start) in groups {
                let sharing = || uses.iter().filter(|using| (using.tail, using.inside.0) == (tail, start));
                let query = |side, from| {
                    let calls = sharing().map(|using| written(call, using, &table[1 % table.len()], source, side));
                    let listed: Vec<_> = calls.flat_map(|it| results(&it, &their_type, false)).collect();
                    format!("select {} from {} {tail}", listed.join(", "), call.table(table, from, side))
                };
                let modified = sharing().filter_map(|it| it.modifier).map(|it| format!("{} {}", call.name, it.name()));
                let covers = call.covers.iter().cloned().chain(modified).collect();
                let sql = Sample { ours: query(OURS, source), theirs: query(THEIRS, Source::Columns) };
                totals.push(Total { sql, source, is_number: is_number(&their_type), covers });
            }
        }
    }
    totals
}

/// What has been found so far.
#[derive(Default)]
struct Findings {
    compared: BTreeSet<(String, Source)>,
    wrong: Vec<String>,
    answers: usize,
    refusals: usize,
}

struct Comparison {
    local: Cluster,
    wide: Cluster,
    findings: parking_lot::Mutex<Findings>,
}

impl Comparison {
    /// Whether the query was answered.
    async fn check(&self, sql: &str, source: Source, expected: &Expected, is_number: bool, covers: &[String]) -> bool {
        let cluster = if source == Source::Spread { &self.wide } else { &self.local };
        let answer = cluster.ask(sql, query::Ask { provisional: true, ..at(W) }).await;
        let mut findings = self.findings.lock();
        let Ok(answer) = answer.inspect_err(|error| println!("refused: {error}\n  {sql:.600}")) else {
            findings.refusals += 1;
            return false;
        };
        let cells =
            |row: &serde_json::Value| joined(row.as_array().unwrap(), "\x1f").split('\x1f').map(String::from).collect();
        let ours: Rows = answer["rows"].as_array().unwrap().iter().map(cells).collect();
        let (our_cells, their_cells) = (ours.concat(), expected.as_ref().map(|rows| rows.concat()));
        let differs = |theirs: &Vec<String>| {
            let pairs = our_cells.iter().zip(theirs).enumerate();
            let wrong: Vec<_> = pairs.filter(|(_, (ours, theirs))| !is_same(ours, theirs, is_number)).collect();
            (!wrong.is_empty() || theirs.len() != our_cells.len()).then(|| format!("{} cells: {wrong:?}", theirs.len()))
        };
        match their_cells.as_ref().map_or_else(|state| Some(format!("{state}, but {ours:?}")), differs) {
            Some(difference) => findings.wrong.push(format!("{sql}\n  (cell, (ours, PostgreSQL's)) of {difference}")),
            None if source != Source::Constants && our_cells.iter().all(|cell| cell == "null") => {}
            None => findings.compared.extend(covers.iter().map(|covered| (covered.clone(), source))),
        }
        findings.answers += our_cells.len();
        true
    }

    /// Asks for all of these cases in one query, and gives whether it was answered.
    async fn scalars(&self, call: &Call, cases: &[&Case], source: Source) -> bool {
        let Some(Case { tuple: first, their_type, .. }) = cases.first() else { return true };
        let listed = |tuple| results(&call.plain(tuple, source, true), their_type, true).join(", ");
        let tuples: Vec<_> = cases.iter().map(|case| case.tuple.clone()).collect();
        let sql = match source {
            Source::Constants => {
                format!("select {}", tuples.iter().map(|it| listed(it)).collect::<Vec<_>>().join(", "))
            }
            _ => format!("select {} from {} order by i", listed(first), call.table(&tuples, source, OURS)),
        };
        let expected = cases.iter().flat_map(|case| case.expected.clone().unwrap()).collect();
        self.check(&sql, source, &Ok(expected), is_number(their_type), &call.covers).await
    }

    async fn function(&self, call: &Call, cases: &[Case]) {
        let mut valid = Vec::new();
        for case in cases {
            match &case.expected {
                Ok(_) if case.is_quoted => _ = self.scalars(call, &[case], Source::Constants).await,
                Ok(_) => valid.push(case),
                Err(state) if is_mistake(state) && !case.is_quoted => {
                    let sql = format!("select {}", call.plain(&case.tuple, Source::Constants, true));
                    self.check(&sql, Source::Constants, &case.expected, false, &[]).await;
                }
                Err(_) => {}
            }
        }
        // One value that is refused fails its whole query, so those are found and left out.
        if !self.scalars(call, &valid, Source::Constants).await {
            for case in std::mem::take(&mut valid) {
                valid.extend(self.scalars(call, &[case], Source::Constants).await.then_some(case));
            }
        }
        for source in [Source::Columns, Source::Spread] {
            self.scalars(call, &valid, source).await;
        }
    }

    async fn construct(&self, names: &[String], sql: &str) {
        let t = ["1, 2.5, 'a'", "1, null, 'a'", "2, -7, 'b'", "null, 1e30, null", "2, 0, ''", "3, 2.5, 'b'"];
        let rows = t.iter().zip(0..).map(|(row, i)| format!("({i}, {row})")).collect::<Vec<_>>().join(", ");
        let u = "u(k, w) as (values (2, 7), (2, 7), (1, 8), (null, 9), (4, 6))";
        let with = |t: &str| format!("with t(i, k, n, s) as ({t}), {u} select * from ({sql}) q");
        let column = |nth| {
            let branch = |(row, i): (&&str, u8)| format!(" when {i} then {}", row.split(", ").nth(nth).unwrap());
            format!(", case block{} end", t.iter().zip(0..).map(branch).collect::<String>())
        };
        let scan = format!(
            "select block{} from blocks where block < 6 and tx_count >= 0",
            (0..3).map(column).collect::<String>()
        );
        let selects =
            t.iter().zip(0..).map(|(row, i)| format!("select {i}, {row}")).collect::<Vec<_>>().join(" union all ");
        let expected = ask_postgres(&[with(&format!("values {rows}"))]).remove(0);
        assert!(expected.is_ok(), "PostgreSQL refuses {sql}");
        for (source, t) in SOURCES.into_iter().zip([selects, format!("values {rows}"), scan]) {
            if !self.check(&with(&t), source, &expected, true, names).await {
                self.findings.lock().wrong.push(format!("refused from {source:?}: {sql}"));
            }
        }
    }
}

/// An error in a value that is more than its not fitting one of PostgreSQL's types, some of which are narrower.
fn is_mistake(state: &str) -> bool {
    state.starts_with("22") && !["22003", "22008"].contains(&state)
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn all_that_is_listed_gets_the_answers_that_postgres_gives() {
    let (local, wide) = (Cluster::new().await, Cluster::wide().await);
    let comparison = Comparison { local, wide, findings: Default::default() };
    let only = std::env::var("LEDGERPROOF_TEST_NAME").ok();
    // PostgreSQL has nothing like the functions of the holdings index. Its own tests check them against the chain.
    let is_tried = |name: &str| !query::is_index_function(name) && only.as_ref().is_none_or(|only| only == name);
    let (mut wanted, mut calls) = (BTreeSet::new(), Vec::new());
    for (row, &name) in TABLE.iter().flat_map(|row| row.names.iter().map(move |name| (row, name))) {
        if !is_tried(name) {
            continue;
        } else if matches!(row.form, Form::Construct | Form::Rows) || matches!(name, "unnest" | "grouping") {
            wanted.insert(name.to_string());
        } else {
            assert!(!row.signatures.is_empty(), "{name} has no signature");
            wanted.extend(row.modifiers.iter().map(|modifier| format!("{name} {}", modifier.name())));
            calls.extend(Call::all(row, name));
        }
    }
    wanted.extend(calls.iter().flat_map(|call| call.covers.clone()));
    for line in include_str!("constructs.sql").lines().filter(|line| !line.starts_with("--")) {
        let (names, sql) = line.split_once(": ").unwrap();
        if names.split("; ").any(is_tried) {
            comparison.construct(&names.split("; ").map(String::from).collect::<Vec<_>>(), sql).await;
        }
    }
    let (aggregates, functions): (Vec<_>, _) =
        calls.into_iter().partition(|call| matches!(call.row.form, Form::Aggregate | Form::Window));
    let (cases, totals) = (function_cases(&functions), totals(&aggregates));
    let run = async |(call, cases): (&Call, &Vec<Case>)| comparison.function(call, cases).await;
    stream::iter(functions.iter().zip(&cases)).for_each_concurrent(QUERIES_AT_ONCE, run).await;
    let answers = ask_postgres(&totals.iter().map(|total| total.sql.theirs.clone()).collect::<Vec<_>>());
    let run = async |(Total { sql, source, is_number, covers }, expected): (&Total, &Expected)| {
        if expected.as_ref().map_or_else(|state| is_mistake(state), |_| true) {
            comparison.check(&sql.ours, *source, expected, *is_number, covers).await;
        }
    };
    stream::iter(totals.iter().zip(&answers)).for_each_concurrent(QUERIES_AT_ONCE, run).await;
    let Findings { compared, wrong, answers, refusals } = &*comparison.findings.lock();
    println!("{answers} values were compared, and {refusals} queries refused");
    let cases = wanted.iter().flat_map(|name| SOURCES.map(|source| (name.clone(), source)));
    let missing: Vec<_> = cases.filter(|case| !compared.contains(case)).map(|case| format!("{case:?}")).collect();
    let (differing, uncompared) = (wrong.join("\n"), missing.join("\n"));
    assert!(
        wrong.is_empty() && missing.is_empty(),
        "these differ:\n{differing}\nthese have no compared case:\n{uncompared}"
    );
}

#[tokio::test]
async fn the_spread_cases_run_on_other_nodes() {
    let (cluster, row) = (Cluster::wide().await, |name| TABLE.iter().find(|row| row.names.contains(&name)).unwrap());
    for (name, written, tail) in [("reverse", "reverse(x0)", "order by i"), ("max", "max(x0)", "")] {
        let call = Call::all(row(name), name).remove(0);
        let sql = format!("explain select {written} from {} {tail}", call.table(&call.tuples(), Source::Spread, OURS));
        let plan = cluster.rows(&sql).await.to_string();
        assert!(plan.split_once("ScatterExec").is_some_and(|(_, sent)| sent.contains(&format!("{name}("))), "{plan}");
    }
}
