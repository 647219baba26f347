//! A statement that is slow to plan is stopped or refused.

use crate::{fixture::Cluster, process};

/// `count` copies of `form`, in which `#` is the copy's number and `@` that of the one before.
fn many(count: usize, form: &str, separator: &str) -> String {
    let copy = |nth: usize| form.replace('#', &nth.to_string()).replace('@', &(nth - 1).to_string());
    Vec::from_iter((1..=count).map(copy)).join(separator)
}

const ROWS: &str = "generate_series(1, 2) s(n)";

#[tokio::test]
async fn planning_ends_with_its_query() {
    let window =
        format!("row_number() over (partition by {} order by n)", many(50, "n * ? + #", ", ")).replace('?', "#");
    let statements = [
        format!("select {} from {ROWS}", many(70, &(many(120, "n", " + ") + " + #"), ", ")),
        format!("select {} from funds", many(18, &(many(480, "wallet", " || ") + " || '#'"), ", ")),
        format!("select {} from {ROWS}", many(32, &window, ", ")),
        format!(
            "with c0 as (select 1 n), {} select * from c900",
            many(900, "c# as (select * from c@ order by n limit 9)", ", ")
        ),
    ];
    process::alone(process::check_stopped(&statements)).await
}

#[tokio::test]
async fn what_a_pass_that_cannot_be_stopped_would_take_long_for_is_refused() {
    let (columns, equal) = (many(800, "n c#", ", "), many(400, "c# = c1", " and "));
    let steps = many(300, "c# as (select distinct n from c@)", ", ");
    let cases = [
        (format!("select rank() over (partition by {}) from {ROWS}", many(65, "n + #", ", ")), "!64 keys"),
        (format!("select {} from {ROWS}", many(101, "sum(n + #) over (partition by n)", ", ")), "!100 calls"),
        (
            format!("select 1 from {ROWS} group by {}, cube({})", many(30, "n + #", ", "), many(8, "n - #", ", ")),
            "!keys in all",
        ),
        (format!("select 1 from (select {columns} from {ROWS}) t where {equal}"), "!so many columns"),
        (format!("with c0 as (select 1 n), {steps} select * from c300"), "!256 joins"),
    ];
    Cluster::empty(None, |_| {}).await.expect(&cases).await;
}

#[tokio::test]
async fn nested_nullif_of_hex_does_not_double_the_plan() {
    let nest = |inner, _| format!("length(nullif(left(token::text, {inner}), '0xA'))");
    let query = format!("select count({}) from tokens where decimals < 0", (0..14).fold("decimals".to_owned(), nest));
    Cluster::empty(None, |_| {}).await.expect(&[(query, "0")]).await;
}

#[tokio::test]
async fn nested_calls_take_memory_by_their_number() {
    process::alone(async {
        let cluster = process::roomy_cluster().await;
        let innermost = format!("strpos(n::text, '{}')", "a".repeat(6000));
        for form in ["length((@)::text)", "length(left(n::text, @))", "length(nullif(lpad(n::text, @), 'a'))"] {
            let nested = (0..14).fold(innermost.clone(), |inner, _| form.replace('@', &inner));
            cluster.expect(&[(format!("select count({nested}) from {ROWS}"), "2")]).await;
            assert!(process::peak_mib() < 50, "{form} took {} MiB", process::peak_mib());
        }
    })
    .await
}
