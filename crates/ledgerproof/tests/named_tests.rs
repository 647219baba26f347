//! Holds the manual to the tests that it names.

use std::fs;
use std::path::{Path, PathBuf};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const KNOWN_ISSUES: &str = "docs/known-issues.md";
const KNOWN_ISSUE: &str = "known_issue_";

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

fn files(folder: impl AsRef<Path>, extension: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(Path::new(ROOT).join(folder)).unwrap().map(|entry| entry.unwrap().path());
    let own = entries.filter(|path| !path.ends_with("node_modules"));
    let all = own.flat_map(|path| if path.is_dir() { files(path, extension) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

fn code_spans(text: &str) -> impl Iterator<Item = &str> {
    text.split('`').skip(1).step_by(2)
}

/// Every function counts, since macros make tests of some. So do the checker's, which the manual names too.
fn tests() -> Vec<String> {
    let source = String::from_iter([files("crates", "rs"), files("checker", "py")].concat().into_iter().map(read));
    let definitions = ["fn ", "def "].into_iter().flat_map(|keyword| source.split(keyword).skip(1));
    definitions.filter_map(|rest| words(rest).next()).map(String::from).collect()
}

/// A test's name is a sentence, so it has many words or a small one that the name of a field or a metric lacks.
fn is_sentence(name: &str) -> bool {
    const SMALL_WORDS: [&str; 7] = ["a", "an", "the", "is", "are", "that", "every"];
    let parts = Vec::from_iter(name.split('_'));
    let has_small_word = parts.iter().any(|part| SMALL_WORDS.contains(part));
    name == name.to_lowercase() && parts.len() > if has_small_word { 2 } else { 5 }
}

/// The starts of the names that the known issues give.
fn listed_issues() -> Vec<String> {
    let page = read(KNOWN_ISSUES);
    let names = code_spans(&page).filter(|span| words(span).count() == 1 && (span.ends_with('…') || is_sentence(span)));
    names.map(|name| format!("{KNOWN_ISSUE}{}", name.trim_end_matches('…'))).collect()
}

#[track_caller]
fn assert_all(names: Vec<String>, holds: impl Fn(&str) -> bool, otherwise: &str) {
    assert!(!names.is_empty(), "no names were found");
    let others = Vec::from_iter(names.into_iter().filter(|name| !holds(name)));
    assert!(others.is_empty(), "{otherwise}: {others:#?}");
}

#[track_caller]
fn assert_each_starts_a_test(starts: Vec<String>) {
    let tests = tests();
    assert_all(starts, |start| tests.iter().any(|test| test.starts_with(start)), "no test has such a name");
}

#[test]
fn each_promises_tests_exist() {
    let page = read("docs/internals/promises.md");
    let tables = page.split("| Promise | Test |").skip(1);
    let rows = tables.flat_map(|table| table.lines().take_while(|line| !line.is_empty()));
    let cells = rows.filter_map(|row| row.split('|').nth(2));
    assert_each_starts_a_test(cells.flat_map(code_spans).map(String::from).collect());
}

#[test]
fn each_test_that_a_page_mentions_exists() {
    let pages = files("docs", "md").into_iter().chain(["README.md", "ARCHITECTURE.md"].map(PathBuf::from));
    let text = String::from_iter(pages.filter(|page| !page.ends_with(KNOWN_ISSUES)).map(read));
    assert_each_starts_a_test(words(&text).filter(|word| is_sentence(word)).map(String::from).collect());
}

#[test]
fn each_known_issues_test_exists() {
    assert_each_starts_a_test(listed_issues());
}

#[test]
fn each_expected_failure_is_among_the_known_issues() {
    let (expected, listed) = (tests().into_iter().filter(|test| test.starts_with(KNOWN_ISSUE)), listed_issues());
    let is_listed = |test: &str| listed.iter().any(|start| test.starts_with(start));
    assert_all(expected.collect(), is_listed, &format!("{KNOWN_ISSUES} lacks these"));
}
