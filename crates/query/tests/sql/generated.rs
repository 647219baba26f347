//! Random queries from the grammars beside this file, run locally and scattered. Each gets PostgreSQL's answer, or is
//! refused with a reason.
//!
//! `LEDGERPROOF_TEST_SEEDS=1000..9000` tries other queries. `LEDGERPROOF_TEST_GRAMMAR` names a file of rules to try in
//! place of those with the same names. See `postgres` for the server.

use crate::fixture::*;
use crate::postgres::{difference, filled, our_answer, postgres_answers, samples};
use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{collections::HashMap, fs, ops::Range};

const GRAMMARS: [&str; 5] = [
    include_str!("grammar.txt"),
    include_str!("names.txt"),
    include_str!("twins.txt"),
    include_str!("nesting.txt"),
    include_str!("mixed.txt"),
];
const QUERIES_AT_ONCE: usize = 4;
/// Ends a query whose rows have one right order.
const ORDERED: &str = "/* ordered */";
/// An error with these words is no refusal: the query was planned wrongly.
const FAULTS: [&str; 4] = ["Internal error", "Schema error", "Arrow error", "Assertion failed"];

/// Each rule's lines, and how many of the first may be used at any depth.
struct Grammar(HashMap<&'static str, (Vec<&'static str>, usize)>);

/// What one query is made with.
struct Draw {
    rng: StdRng,
    /// The text of each `<rule#1>`, which is the same wherever the query has that mark.
    kept: HashMap<String, String>,
}

impl Grammar {
    fn read() -> Self {
        let (mut rules, mut name) = (HashMap::<_, (Vec<_>, _)>::new(), "");
        let tried = std::env::var("LEDGERPROOF_TEST_GRAMMAR").map(|path| &*fs::read_to_string(path).unwrap().leak());
        let lines = GRAMMARS.into_iter().chain(tried).flat_map(str::lines);
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match (line.strip_prefix("    "), rules.get_mut(name)) {
                (Some("--"), Some((lines, shallow))) => *shallow = lines.len(),
                (Some(line), Some((lines, _))) => lines.push(line),
                _ => {
                    let words;
                    (name, words) = line.split_once(':').unwrap();
                    rules.insert(name, (words.split_terminator('|').map(str::trim).collect(), usize::MAX));
                }
            }
        }
        Self(rules)
    }

    /// `scope` has a letter for each table that a column may come from.
    fn expand(&self, text: &str, scope: &str, depth: u32, draw: &mut Draw) -> String {
        let Some(at) = text.find(['<', '{', '@']) else { return text.into() };
        let (mark, after) = text[at..].split_at(1);
        let (made, rest) = match (mark, after.split_once(if mark == "{" { '}' } else { '>' })) {
            ("@", _) => (char::from(*scope.as_bytes().choose(&mut draw.rng).unwrap()).into(), after),
            ("{", Some((inner, rest))) => {
                let (scope, inner) = inner.split_once(' ').unwrap();
                (self.expand(inner, scope, depth, draw), rest)
            }
            (_, Some((name, rest))) if let Some(made) = draw.kept.get(name) => (made.clone(), rest),
            (_, Some((name, rest)))
                if let Some((rule, _)) = name.split_once('#').filter(|(rule, _)| self.0.contains_key(rule)) =>
            {
                let made = self.expand(&format!("<{rule}>"), scope, depth, draw);
                draw.kept.insert(name.into(), made.clone());
                (made, rest)
            }
            (_, Some((name, rest))) if let Some((lines, shallow)) = self.0.get(name) => {
                let usable = if depth == 0 { &lines[..lines.len().min(*shallow)] } else { lines };
                let depth = if *shallow < lines.len() { depth.saturating_sub(1) } else { depth };
                (self.expand(usable.choose(&mut draw.rng).unwrap(), scope, depth, draw), rest)
            }
            _ => (mark.into(), after),
        };
        [&text[..at], &made, &self.expand(rest, scope, depth, draw)].concat()
    }
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn random_queries_get_the_answers_that_postgres_gives() {
    compare("<query>", 0..600, 90).await
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn random_queries_whose_names_clash_get_the_answers_that_postgres_gives() {
    compare("<named_query>", 0..600, 90).await
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn random_queries_whose_expressions_look_alike_get_the_answers_that_postgres_gives() {
    compare("<twin_query>", 0..600, 90).await
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn random_steps_within_each_other_get_the_answers_that_postgres_gives() {
    compare("<nested_query>", 0..400, 70).await
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server"]
async fn random_queries_whose_keys_have_two_types_get_the_answers_that_postgres_gives() {
    compare("<mixed_query>", 0..200, 80).await
}

/// Fails unless `percent` of the queries are answered.
async fn compare(rule: &str, mut seeds: Range<u64>, percent: usize) {
    let clusters = [Cluster::new().await, Cluster::wide().await];
    let (grammar, samples) = (Grammar::read(), samples(&clusters[0]).await);
    if let Some((first, end)) = std::env::var("LEDGERPROOF_TEST_SEEDS").unwrap_or_default().split_once("..") {
        seeds = first.parse().unwrap()..end.parse().unwrap();
    }
    let question = |seed: u64| {
        let mut draw = Draw { rng: StdRng::seed_from_u64(seed), kept: HashMap::new() };
        let (sql, rng) = (grammar.expand(rule, "x", 1 + seed as u32 % 3, &mut draw), &mut draw.rng);
        let block = rng.random_range(0..W / 2);
        let sql = filled(&sql, samples.choose(rng).unwrap(), block, rng.random_range(block..W));
        format!("/* {seed} */ {sql}")
    };
    let questions: Vec<_> = seeds.map(question).collect();
    let answered = questions.iter().zip(postgres_answers(&questions)).filter_map(|(sql, rows)| Some((sql, rows?)));
    let runs = answered.flat_map(|(sql, rows)| clusters.iter().map(move |cluster| (cluster, sql, rows.clone())));
    let run = async |(cluster, sql, mut theirs): (_, &String, Vec<String>)| {
        // These are the rows up to W, with no check of limits past it.
        let ask = query::Ask { provisional: true, ..at(W) };
        let mut ours = match our_answer(cluster, sql, ask).await {
            Ok(rows) => rows,
            Err(error) if FAULTS.iter().any(|words| error.to_string().contains(words)) => vec![error.to_string()],
            Err(error) => {
                println!("refused: {error:?}\n  {sql}");
                return None;
            }
        };
        if !sql.ends_with(ORDERED) {
            ours.sort();
            theirs.sort();
        }
        Some(difference(sql, &ours, &theirs))
    };
    let compared: Vec<_> =
        stream::iter(runs).map(run).buffered(QUERIES_AT_ONCE).filter_map(async |it| it).collect().await;
    let wrong: Vec<_> = compared.iter().flatten().cloned().collect();
    println!("{} of {} answers were compared", compared.len(), 2 * questions.len());
    assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(compared.len() > 2 * questions.len() * percent / 100, "too many queries were refused");
}
