//! A random query gives the same rows however it is planned and batched. This needs no PostgreSQL.

use crate::fixture::*;
use crate::grammar::{QUERIES_AT_ONCE, questions, reported, rows_unless_refused};
use crate::postgres::difference;
use futures::{StreamExt, stream};
use query::Config;
use std::ops::Range;

type Configure = fn(&mut Config);

/// How the clusters differ from one with the defaults.
const VARIANTS: [(&str, Configure); 3] = [
    ("with no optional rule", |config| config.optional_rules = false),
    ("with tiny batches", |config| config.batch_rows = 3),
    ("scattered, with tiny batches", |config| {
        all_wide(config);
        config.batch_rows = 7
    }),
];

#[tokio::test]
async fn queries_that_were_reported_against_datafusion_have_one_answer() {
    compare(&Cluster::new().await, &reported(), 80).await
}

#[tokio::test]
async fn random_pages_recursions_frames_and_guards_have_one_answer() {
    compare_random("<form_query>", 0..120, 85).await
}

#[tokio::test]
async fn random_steps_within_each_other_have_one_answer() {
    compare_random("<nested_query>", 0..80, 60).await
}

#[tokio::test]
async fn random_queries_of_the_chain_have_one_answer() {
    compare_random("<query>", 0..80, 80).await
}

async fn compare_random(rule: &str, seeds: Range<u64>, percent: usize) {
    let usual = Cluster::new().await;
    compare(&usual, &questions(rule, seeds, &usual).await, percent).await
}

/// Fails unless `percent` of the queries are answered in all variants.
async fn compare(usual: &Cluster, questions: &[String], percent: usize) {
    let mut variants = Vec::new();
    for (name, configure) in VARIANTS {
        variants.push((name, Cluster::empty(None, configure).await.filled().await));
    }
    let differences = async |sql: &String| {
        let (expected, mut differences) = (rows_unless_refused(usual, sql).await?, Vec::new());
        for (name, cluster) in &variants {
            let rows = rows_unless_refused(cluster, sql).await;
            differences.push(rows.map(|rows| difference(&format!("{name}: {sql}"), &rows, &expected)));
        }
        Some(differences)
    };
    let outcomes = stream::iter(questions).map(differences).buffered(QUERIES_AT_ONCE).filter_map(async |it| it);
    let outcomes: Vec<_> = outcomes.collect().await;
    let compared = outcomes.iter().filter(|outcome| outcome.iter().all(Option::is_some)).count();
    let wrong: Vec<_> = outcomes.into_iter().flatten().flatten().flatten().collect();
    println!("{compared} of {} queries were compared in all variants", questions.len());
    assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(compared > questions.len() * percent / 100, "too many queries were refused");
}
