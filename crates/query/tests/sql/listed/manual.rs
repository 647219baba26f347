//! `docs/sql-supported.md` is the table, written out.

use query::supported::{Argument, Form, Kind, Row, Signature, TABLE};
use std::collections::BTreeMap;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/sql-supported.md");

const HEAD: &str = "# Supported SQL

Each of these means what it means in PostgreSQL, and anything else is refused by name. [The reference](sql-reference.md) has the types, and
the [combinations that are refused](sql-reference.md#what-is-refused).

<!-- Written from crates/sql/src/supported/table.rs by: LEDGERPROOF_WRITE_DOCS=1 cargo test --test sql manual -->
";

const SECTIONS: [(Form, &str, &str); 7] = [
    (Form::Construct, "Clauses and expressions", ""),
    (Form::Operator, "Operators", "| Operator | Operands |\n|---|---|\n"),
    (Form::Type, "Casts", "| To | From |\n|---|---|\n"),
    (Form::Function, "Functions", "| Function | Arguments |\n|---|---|\n"),
    (Form::Aggregate, "Aggregates", "| Aggregate | Arguments | Clauses |\n|---|---|---|\n"),
    (Form::Window, "Window functions", "| Function | Arguments |\n|---|---|\n"),
    (Form::Rows, "Functions in FROM", "| Function | Arguments |\n|---|---|\n"),
];

fn name_of(argument: &Argument) -> &'static str {
    match argument {
        Argument::Value(name, _) | Argument::Constant(name, _) | Argument::Word(name, _) => name,
        Argument::More => "...",
    }
}

pub fn signature(signature: &Signature) -> String {
    format!("({})", signature.iter().map(name_of).collect::<Vec<_>>().join(", "))
}

fn code(names: impl IntoIterator<Item = impl AsRef<str>>, separator: &str) -> String {
    names.into_iter().map(|name| format!("`{}`", name.as_ref().replace('|', r"\|"))).collect::<Vec<_>>().join(separator)
}

fn line(row: &Row) -> String {
    let (names, signatures) =
        (code(row.names, ", "), row.signatures.iter().map(signature).collect::<Vec<_>>().join(" "));
    let (needed, others): (Vec<_>, Vec<_>) = row.modifiers.iter().partition(|modifier| row.needs.contains(modifier));
    let [needed, others] = [(needed, " or "), (others, ", ")]
        .map(|(all, between)| code(all.iter().map(|it: &&query::supported::Modifier| it.name()), between));
    match row.form {
        Form::Construct => format!("- {names}\n"),
        Form::Aggregate if needed.is_empty() => format!("| {names} | {signatures} | {others} |\n"),
        Form::Aggregate => format!("| {names} | {signatures} | {others}. Needs {needed} |\n"),
        _ => format!("| {names} | {signatures} |\n"),
    }
}

fn kind_name(kind: &Kind) -> String {
    match kind {
        Kind::Integer => "any integer".into(),
        Kind::Float => "`double precision`".into(),
        Kind::Difference => "a difference of two times".into(),
        Kind::IntegerArray => "an array of integers".into(),
        Kind::TextArray => "an array of text".into(),
        Kind::OtherArray => "an array of any other item".into(),
        Kind::Row => "`(a, b)`".into(),
        other => format!("`{other:?}`").to_lowercase(),
    }
}

fn page() -> String {
    let mut page = HEAD.to_string();
    for (form, title, head) in SECTIONS {
        page += &format!("\n## {title}\n\n{head}");
        page.extend(TABLE.iter().filter(|row| row.form == form).map(line));
    }
    let kinds = |kinds: &[Kind]| kinds.iter().map(kind_name).collect::<Vec<_>>().join(", ");
    let meaning = |argument: &Argument| {
        let meaning = match argument {
            Argument::Value(_, all) => kinds(all),
            Argument::Constant(_, all) => format!("a constant: {}", kinds(all)),
            Argument::Word(_, words) => format!("a literal: {}", code(words.iter().filter(|it| !it.is_empty()), ", ")),
            Argument::More => return None,
        };
        Some((name_of(argument), meaning))
    };
    let arguments = TABLE.iter().flat_map(|row| row.signatures).copied().flatten();
    page +=
        "\n## Arguments\n\nNULL stands for any type, and so does a quoted literal beside an argument that has one.\n\n";
    page += "| Name | Is |\n|---|---|\n";
    let meanings: BTreeMap<_, _> = arguments.filter_map(meaning).collect();
    page.extend(meanings.iter().map(|(name, meaning)| format!("| {name} | {meaning} |\n")));
    page
}

#[test]
fn the_manual_lists_what_the_table_does() {
    if std::env::var_os("LEDGERPROOF_WRITE_DOCS").is_some() {
        std::fs::write(PATH, page()).unwrap();
    }
    assert!(std::fs::read_to_string(PATH).unwrap() == page(), "{PATH} is out of date: see the command at its top");
}
