//! Long texts and patterns get the right answer or `limit`, in little memory, and their work can be stopped.

use crate::{fixture::Cluster, process};

/// So many thousands of `a` and `b`, in no order.
fn letters(thousands: usize) -> String {
    let part = "translate(left(md5(n::text), 25), '0123456789abcdef', 'aaaaaaaabbbbbbbb')";
    format!("(select string_agg({part}, '' order by n) from generate_series(1, {}) s(n))", thousands * 40)
}

fn repeated(text: &str, thousands: usize) -> String {
    format!("(select string_agg(lpad('', 1000, '{text}'), '' order by n) from generate_series(1, {thousands}) s(n))")
}

#[tokio::test]
async fn a_long_text_is_searched_for_each_row() {
    let list = "(select string_agg('<' || 3 * n || '>', '' order by n) from generate_series(1, 30000) s(n))";
    let found = |test: String| format!("select count(*), sum(x) from generate_series(1, 600) g(x) where {test}");
    let choices = Vec::from_iter((1..=2000).map(|n| format!("<{}>", 3 * n + 1))).join("|");
    let cases = [
        (found(format!("strpos({list}, '<' || x || '>') > 0")), "200 60300"),
        (found(format!("{list} like '%<' || x || '>_%'")), "200 60300"),
        (found(format!("split_part({list}, '>', x) = '<' || 3 * x")), "600 180300"),
        (format!("select {list} ~ '{choices}', {list} ~ '{choices}|<90000>$'"), "false true"),
    ];
    Cluster::empty(None, |config| config.memory_bytes = 1 << 30).await.expect(&cases).await;
}

#[tokio::test]
async fn a_subquerys_text_may_fill_a_column_up_to_its_limit() {
    let copies = |text: String| format!("select count(t) from (select {text} t from generate_series(1, 20000)) r");
    let cases = [
        (copies("(select max(lpad(n::text, 42))::varchar from generate_series(1, 2) s(n))".into()), "20000"),
        (copies(repeated("a", 8) + "::varchar"), "20000"),
        (copies(repeated("a", 9)), "!too long"),
    ];
    Cluster::empty(None, |_| {}).await.expect(&cases).await;
}

#[tokio::test]
async fn lists_that_are_built_in_slices_are_charged_for_their_own_bytes() {
    let lists =
        "select sum(cardinality(array[lpad(g::text, 1200, 'a'), md5(g::text)])) from generate_series(1, 9000) g(g)";
    Cluster::empty(None, |_| {}).await.expect(&[(lists.to_owned(), "18000")]).await;
}

#[tokio::test]
async fn what_one_call_would_take_too_much_for_is_refused() {
    process::alone(async {
        let wide = "(select lpad(n::text, 4000) t from generate_series(1, 8192) s(n)) w";
        let many = ["t"; 40].join(", ");
        let cases = [
            (format!("select max(concat({many})) from {wide}"), "!too long"),
            (format!("select max(cardinality(array[{many}])) from {wide}"), "!too long"),
            (format!("select length(replace({}, 'a', lpad('', 64)))", repeated("a", 20_000)), "!too long"),
            (format!("select btrim('{}', '{}a')", "a".repeat(60_000), "b".repeat(60_000)), "!too long"),
            (format!("select 'a' ~ {}", repeated("a", 100)), "!may have 65536 bytes"),
            (format!("select 'a' ~* '{}'", r"[\W]".repeat(10_000)), "!classes"),
            ("select regexp_match('a', '(a|b)(?:(?:c{999}){999}){999}')".into(), "!written out"),
            (format!("select substring({} from 'a{}[^ab]')", letters(200), "[ab]{200}".repeat(5)), "!too long"),
        ];
        let quick = Cluster::empty(None, |config| config.quick_time = config.time_limit).await;
        for cluster in [quick, Cluster::empty(None, |config| config.wide_rows = 0).await] {
            for case in &cases {
                cluster.expect(std::slice::from_ref(case)).await;
                assert!(process::comes_to_rest().await);
            }
        }
        assert!(process::peak_mib() < 400, "it took {} MiB", process::peak_mib());
    })
    .await
}

#[tokio::test]
async fn one_search_ends_with_its_query() {
    let (text, gaps) = (letters(400), "_".repeat(5000));
    let constant = format!("'{}' like '%{}b_'", "a".repeat(65_000), "a_".repeat(4000));
    let statements = [
        format!("select {text} ~ 'a{}[^ab]'", "[ab]{200}".repeat(50)),
        format!("select count(*) from generate_series(1, 100) g(x) where {text} like '%a{gaps}' || x || '_%'"),
        format!("select {text} not ilike '%a{gaps}c_%'"),
        format!("select {constant}"),
        format!("select * from generate_series(1, ({constant})::int)"),
    ];
    process::alone(process::check_stopped(&statements)).await
}
