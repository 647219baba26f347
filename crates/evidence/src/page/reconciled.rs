//! The parts of a page that show matched transactions, and the classes of differences.

use super::{amount, amounts, table, token};
use crate::report::Label;
use crate::{Fund, Transactions};
use corvid::Address;
use maud::{Markup, html};
use reconciliation::transactions::{Break, Bridge, Candidates, Place};
use reconciliation::{Assessment, Materiality};

/// For each of a bridge's steps, and so for each kind of break.
const STEPS: [&str; 6] = ["unrecorded", "not on chain", "duplicate", "wrong amount", "wrong period", "rounding"];

pub fn assessment(Assessment { class, price, value, gross_value, summed_rows, negative_rows }: &Assessment) -> Markup {
    html! {
        @if let Some(class) = class { ", " b { (class.name()) } }
        @if let Some(rows) = summed_rows { " of " (rows) " rows" }
        @if let Some(rows) = negative_rows { ", " (rows) " of them negative" }
        @if let (Some(price), Some(value)) = (price, value) { ", worth " (value) " at the price " (price) }
        @if let Some(value) = gross_value { ", or " (value) " if its sides are unrelated" }
    }
}

pub fn within(wallet: Option<Address>) -> Markup {
    html! { @if let Some(wallet) = wallet { " in " (format!("{wallet:#x}")) } }
}

fn negative(is_marked: bool) -> Markup {
    html! { @if is_marked { " " b { "(negative balance)" } } }
}

pub fn totals(materiality: Option<&Materiality>) -> Markup {
    html! {
        @if let Some(Materiality { totals, .. }) = materiality {
            (table(&["Class"], &["Differences", "With no price", "Net value", "Gross value"], totals.iter().map(|it| html! {
                td { (it.class.name()) }
                td.number { (it.count) }
                td.number { (it.without_price) }
                @for value in [&it.net_value, &it.gross_value] { td.number { (value.in_cents()) small { (value) } } }
            })))
            p { "Only the material and the unpriced differences are breaks. All are listed." }
            @if let Some(scale) = materiality.and_then(Materiality::scale) { p { (scale) } }
            @if let Some(warning) = materiality.and_then(Materiality::warning) { p { b { (warning) } } }
        }
    }
}

pub fn breaks<'a>(rows: impl Iterator<Item = &'a Break>) -> Markup {
    let lines = |lines: &[u32]| html! { @for line in lines { " line " (line) } };
    let row = |row: &Break| {
        let label =
            Label { asset: row.asset(), symbol: row.symbol.as_deref(), decimals: row.decimals, marks: [false; 2] };
        let about = html! {
            td.caption colspan="3" {
                bdi.name { (row.fund) } ": " (token(label)) (within(row.wallet))
                @if row.wallet_not_owned { ", which the fund does not own" }
                ": " b { (STEPS[row.kind as usize]) } (assessment(&row.assessment)) (negative(row.negative))
                @if !row.lines.is_empty() { br; "In the books:" (lines(&row.lines)) }
                @if let Some(date) = &row.date { ", dated " (date) }
                @if let Some(line) = row.duplicate_of { ", repeats line " (line) }
                @if row.without_hash { ", paired with no hash" }
                @if let Some(hash) = row.tx_hash { br; "Transaction " (hash) }
                @if let Some(Place { block, time, movement, tx_index, event_index }) = &row.place {
                    br; "On the chain: " (format!("{movement:?}").to_lowercase()) ", block " (block) " (" (time) ")"
                    @if let Some(index) = tx_index { ", transaction " (index) }
                    @if let Some(index) = event_index { ", event " (index) }
                }
                @if let Some(Candidates { count, lines: rows, tx_hashes }) = &row.candidates {
                    br; "One of " (count) " equal amounts. The nearest:" (lines(rows)) @for hash in tx_hashes { " " (hash) }
                }
            }
        };
        [about, amounts([&row.books, &row.chain, &row.difference], row.decimals)]
    };
    table(&[], &["Books", "Chain", "Difference"], rows.flat_map(row))
}

fn bridge(it: &Bridge) -> impl Iterator<Item = Markup> {
    let label = Label { asset: it.asset(), symbol: it.symbol.as_deref(), decimals: it.decimals, marks: [false; 2] };
    let about = html! {
        td.caption colspan="2" {
            bdi.name { (it.fund) } ": " (token(label)) (within(it.wallet)) (negative(it.negative))
            @if let Some(block) = it.first_divergent_block { ": first diverges in block " (block) }
            @if let Some(price) = &it.price { br; "Its rounding is valued at the price " (price) }
        }
    };
    let steps = STEPS.into_iter().zip(it.steps()).filter(|step| !step.1.is_zero());
    let lines = [("Opening balance", &it.opening), ("Closing on the chain", &it.chain)].into_iter().chain(steps);
    let lines = lines.chain([("Closing in the books", &it.books), ("Difference", &it.difference)]);
    [about].into_iter().chain(lines.map(|(name, sum)| html! { td { (name) } td.number { (amount(sum, it.decimals)) } }))
}

/// The bridges, and the books.
pub fn lists(Transactions { bridges, entries, .. }: &Transactions, funds: &[Fund]) -> Markup {
    let all = || funds.iter().zip(entries).flat_map(|(fund, rows)| rows.iter().map(move |row| (fund, row)));
    let heading =
        "Line, date, its first and last millisecond, hash, token, item, amount in the smallest unit, and any wallet";
    html! {
        h2 { "Bridges: " (bridges.len()) }
        (table(&["Step"], &["Amount"], bridges.iter().flat_map(bridge)))
        h2 { "Entries of the books: " (all().count()) }
        (table(&["Fund", heading], &[], all().map(|(fund, entry)| html! {
            td { (fund.name.as_deref().unwrap_or_default()) } td { (entry) }
        })))
    }
}
