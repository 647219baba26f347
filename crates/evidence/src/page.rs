//! A verified file as a page fit to print. It shows all that the file has, so that its sender knows what is sent.
//!
//! The template engine escapes all text, and [`frame`] then every character that could reorder it.

mod breaks;
mod index;
mod openings;
mod reconciled;

pub use breaks::{BreakList, ShownBreak};
pub use index::IndexPart;
pub use openings::Openings;

use crate::report::Label;
use crate::verdict::{rule_in_words, time};
use crate::{
    Amount, Answer, Break, BreakKind, Claim, Document, Fund, Holding, Line, Report, SharedWallet, Signed, Transactions,
    Verdict,
};
use corvid::{Height, Millis};
use foldhash::HashSet;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use reconciliation::{Assessment, by_value};
use serde_json::{Value, json};

/// The page's inline style. Whatever shows the page under a security policy must allow it.
pub const PAGE_STYLE: &str = include_str!("page.css");

/// An amount of up to this many characters is never broken over lines. Four such fit across a page.
const UNBROKEN_CHARS: usize = 36;

const LEGEND: &str = "Amounts are in whole tokens, with the smallest unit below. Where a token's decimals are not known, \
    they are in its smallest unit alone. † marks a token that has emitted undecoded events, and ‡ one whose unexplained \
    events may have moved a balance.";

/// When a page was drawn, and for whom. A certificate has neither, so that one question always gives one file.
#[derive(Clone, Debug, Default)]
pub struct Preparation {
    pub time_ms: Millis,
    /// A package's is the user who made it. A lone certificate's page has any name, or none, since that is not signed.
    pub by: Option<String>,
}

impl Preparation {
    pub fn now(by: Option<String>) -> Self {
        Self { time_ms: jiff::Timestamp::now().as_second().unsigned_abs() * 1000, by }
    }
}

/// One HTML file that runs no script and fetches nothing.
fn frame(title: &str, prepared: &Preparation, terms: Markup, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                meta name="viewport" content="width=device-width";
                title { (title) }
                style { (PreEscaped(PAGE_STYLE)) }
            }
            body {
                header { p { "LedgerProof evidence" } h1 { (title) } }
                dl {
                    dt { "Issued" } dd { (time(prepared.time_ms)) }
                    dt { "Prepared by" } dd { bdi { (prepared.by.clone().unwrap_or_else(|| "_".repeat(30))) } }
                    (terms)
                }
                (body)
            }
        }
    };
    api::inert(&page.0).into_owned()
}

impl Signed {
    pub fn page(&self, verdict: &Verdict, prepared: &Preparation) -> String {
        let document = &self.document;
        let terms = html! {
            dt { "File digest" } dd { (self.digest) }
            dt { "Chain key" } dd { (document.chain_key) }
            dt { "Cluster key" } dd { (document.cluster_key) }
        };
        let body = html! {
            p {
                "This page only shows the signed file, and its own date and preparer are not signed. Check the file with "
                code { "ledgerproof verify" } " and keys from a source that you trust. Its " code { "--html" }
                " option draws the page again."
            }
            @if !verdict.warnings.is_empty() {
                h2 { "Warnings" }
                ul { @for line in &verdict.warnings { li { b { (line) } } } }
            }
            h2 { "Proved by the file" }
            ul { @for line in &verdict.proved { li { (line) } } }
            h2 { "Only attested by the cluster" }
            ul { @for line in &verdict.attested { li { (line) } } }
            @if !verdict.trusted.is_empty() {
                h2 { "Trusted for finality" }
                ul { @for line in &verdict.trusted { li { (line) } } }
            }
            @if let Claim::Certificate(bound, report) = self.claim() { (lists(report, bound.block)) }
            h2 { "The rest of the file" }
            dl.rest { (members("", &rest(document))) }
        };
        frame(&verdict.title, prepared, terms, body)
    }
}

/// Up to `most` of a report's rows.
fn rows<'a>(report: &'a Report, block: Height, most: usize) -> Markup {
    /// If not all are shown, the balances of listed tokens come first, and items last.
    fn chosen<T>(rows: &[T], most: usize, label: fn(&T) -> Label<'_>) -> impl Iterator<Item = &T> {
        let mut rows = Vec::from_iter(rows);
        if rows.len() > most {
            rows.sort_by_key(|row| (label(row).asset.token_id.is_some(), label(row).symbol.is_none()));
        }
        rows.into_iter().take(most)
    }
    /// The breaks come first, and the largest of those.
    fn by_weight<'a, T>(rows: impl Iterator<Item = &'a T>, of: fn(&T) -> &Assessment) -> std::vec::IntoIter<&'a T> {
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_cached_key(|row| (!of(row).is_break(), by_value(of(row))));
        rows.into_iter()
    }
    // Files up to 0.6.0 have no marks.
    let keys = report.answer.keys().into_iter().zip(report.negative_rows(block));
    let negative = HashSet::from_iter(keys.filter_map(|(key, is_negative)| is_negative.then_some(key)));
    let mark = |key| html! { @if negative.contains(&key) { " " b { "(negative balance)" } } };
    match &report.answer {
        Answer::Holdings { rows } => {
            let row = |row: &Holding| {
                html! { td { (token(row.label())) (mark(("", row.asset(), None))) } (amounts([&row.amount], row.decimals)) }
            };
            table(&["Token"], &["Amount"], chosen(rows, most, Holding::label).map(row))
        }
        Answer::Statement { rows, .. } => {
            let lines = chosen(rows, most, Line::label).flat_map(|row| line(row, mark(("", row.asset(), None))));
            table(&[], &["Opening", "In", "Out", "Closing"], lines)
        }
        Answer::Reconciliation { rows, .. } => {
            let row = |row: &'a Break| {
                let about = html! {
                    td.caption colspan="3" {
                        bdi.name { (row.fund) } ": " (token(row.label())) ": " b { (words(row.kind)) }
                        @if let Some(wallet) = row.wallet { " " (format!("{wallet:#x}")) }
                        (reconciled::assessment(&row.assessment)) (mark((&row.fund, row.asset(), row.wallet)))
                    }
                };
                [about, amounts([&row.books, &row.chain, &row.difference], row.decimals)]
            };
            table(
                &[],
                &["Books", "Chain", "Difference"],
                by_weight(chosen(rows, most, Break::label), |row| &row.assessment).flat_map(row),
            )
        }
        Answer::Transactions(it) => reconciled::breaks(by_weight(it.rows.iter(), |row| &row.assessment).take(most)),
    }
}

/// Seven amounts do not fit across a page. So the token has a line to itself, as have the three that are mostly zero.
fn line(row: &Line, mark: Markup) -> impl Iterator<Item = Markup> {
    let rare = [("Joined", &row.joined), ("Left", &row.left), ("Internal", &row.internal)];
    let rare = rare.iter().any(|(_, it)| !it.is_zero()).then(|| {
        html! { td {} @for (name, it) in rare { td.number { i { (name) } br; (amount(it, row.decimals)) } } }
    });
    let main = amounts([&row.opening, &row.inflow, &row.outflow, &row.closing], row.decimals);
    [html! { td.caption colspan="4" { (token(row.label())) (mark) } }, main].into_iter().chain(rare)
}

fn lists(report: &Report, block: Height) -> Markup {
    html! {
        @match &report.answer {
            Answer::Holdings { rows } => h2 { "Holdings: " (rows.len()) },
            Answer::Statement { rows, .. } => h2 { "Tokens: " (rows.len()) },
            Answer::Reconciliation { matched, .. } => h2 { "Breaks: " (report.breaks()) ". Balances that agree: " (matched) },
            Answer::Transactions(it) => h2 { "Breaks: " (report.breaks()) ". Rows that match: " (it.counts.matched) },
        }
        @if let Some(named) = report.answer.named_wallets() { p { (named.words()) } }
        (reconciled::totals(report.answer.materiality()))
        (rows(report, block, usize::MAX))
        p { (LEGEND) }
        (shared_wallets(report.shared_wallets.as_deref().unwrap_or_default()))
        @if let Answer::Reconciliation { books, not_in_books, .. } = &report.answer {
            @if let Some(names) = not_in_books.as_ref().filter(|names| !names.is_empty()) {
                h2 { "Funds that are not in the books: " (names.len()) }
                (table(&["Fund"], &[], names.iter().map(|name| html! { td { (name) } })))
            }
            h2 { "Listed entries of the books: " (books.len()) }
            (table(&["Fund", "Asset"], &["Amount, in the smallest unit"], books.iter().map(|entry| html! {
                td { (entry.fund) } td { (entry.asset()) (reconciled::within(entry.wallet)) } (amounts([&entry.amount], None))
            })))
        }
        @if let Answer::Transactions(it) = &report.answer { (reconciled::lists(it, &report.funds)) }
        @if !report.rules().is_empty() {
            h2 { "Tokens with a rule: " (report.rules().len()) }
            (table(&["Token", "Rule"], &[], report.rules().iter().map(|listed| html! {
                td { (format!("{:#x}", listed.token)) } td { (rule_in_words(listed.rule)) }
            })))
        }
        (wallets(&report.funds))
    }
}

fn wallets(funds: &[Fund]) -> Markup {
    let all = || funds.iter().flat_map(|fund| fund.wallets.iter().map(move |wallet| (fund, wallet)));
    html! {
        h2 { "Wallets: " (all().count()) }
        (table(&["Fund", "Wallet"], &["From block", "Until before"], all().map(|(fund, held)| html! {
            td { (fund.name.as_deref().unwrap_or_default()) }
            td { (format!("{:#x}", held.wallet)) }
            td.number { (held.from_block) }
            td.number { @if let Some(block) = held.to_block { (block) } }
        })))
    }
}

fn shared_wallets(shared: &[SharedWallet]) -> Markup {
    html! {
        @if !shared.is_empty() {
            h2 { "Wallets that several funds own at once: " (shared.len()) }
            (table(&["Wallet", "Certified funds"], &["Other funds"], shared.iter().map(|it| html! {
                td { (format!("{:#x}", it.wallet)) }
                td { @for name in &it.funds { div { (name) } } }
                td.number { (it.other_funds) }
            })))
        }
    }
}

/// The file without what [`lists`] shows. Each member is named here, so a new one does not compile until it has a place.
fn rest(document: &Document) -> Value {
    let Document {
        format,
        chain_id,
        chain_key,
        finality,
        cluster_key,
        log,
        since,
        extension,
        report,
        event,
        bound,
        opening,
        dispute,
        package,
        signature,
    } = document;
    json!({
        "format": format, "chain_id": chain_id, "chain_key": chain_key, "cluster_key": cluster_key, "log": log,
        "since": since, "report": report.as_ref().map(rest_of_report), "event": event, "bound": bound,
        "opening": opening, "dispute": dispute, "package": package, "signature": signature,
        "finality": (!finality.is_corvid()).then_some(finality), "extension": extension,
    })
}

fn rest_of_report(report: &Report) -> Value {
    let Report {
        funds_version,
        decoder_version,
        tokens_version,
        funds_digest,
        tokens_digest,
        decoder_digest,
        token_rules: _,
        unexplained,
        counts_items,
        omits_ether_logs,
        coin_logs,
        comparison_version,
        undecoded,
        negative_balances,
        judges_wallets,
        shared_wallets: _,
        row_count,
        rows_hash,
        answer,
        funds,
    } = report;
    let answer = match answer {
        Answer::Holdings { rows: _ } => Value::Null,
        Answer::Statement { from_block, rows: _ } => json!({"from_block": from_block}),
        Answer::Reconciliation {
            books_sha256,
            matched,
            rows: _,
            omitted_funds,
            not_in_books: _,
            books_hash,
            materiality: _,
            named_wallets: _,
            books: _,
        } => {
            json!({"books_sha256": books_sha256, "matched": matched, "omitted_funds": omitted_funds, "books_hash": books_hash})
        }
        Answer::Transactions(transactions) => {
            let Transactions {
                books_sha256,
                zone,
                terms,
                until_block,
                until_hash,
                counts,
                omitted_funds,
                materiality: _,
                named_wallets: _,
                decimals,
                rows: _,
                bridges: _,
                entries: _,
            } = &**transactions;
            json!({
                "books_sha256": books_sha256, "zone": zone, "terms": terms, "until_block": until_block,
                "until_hash": until_hash, "counts": counts, "omitted_funds": omitted_funds, "decimals": decimals,
            })
        }
    };
    let policy = report.answer.materiality().map(|it| &it.policy);
    let without_wallets = Vec::from_iter(funds.iter().filter(|fund| fund.wallets.is_empty()).map(|fund| &fund.name));
    json!({
        "funds_version": funds_version, "decoder_version": decoder_version, "tokens_version": tokens_version,
        "funds_digest": funds_digest, "tokens_digest": tokens_digest, "decoder_digest": decoder_digest,
        "unexplained": unexplained, "undecoded": undecoded, "row_count": row_count, "rows_hash": rows_hash,
        "counts_items": counts_items, "comparison_version": comparison_version, "answer": answer, "policy": policy,
        "omits_ether_logs": omits_ether_logs.then_some(true), "funds with no wallet": without_wallets,
        "negative_balances": negative_balances, "coin_logs": coin_logs, "named_wallets": report.answer.named_wallets(),
        "judges_wallets": judges_wallets.then_some(true), "compared_value": report.answer.materiality().map(|it| &it.compared_value),
    })
}

/// Every value below `path`, each under its own.
fn members(path: &str, value: &Value) -> Markup {
    html! {
        @match value {
            Value::Null => {}
            Value::Object(all) => {
                @for (name, member) in all { (members(format!("{path}.{name}").trim_start_matches('.'), member)) }
            }
            Value::Array(all) => { @for (nth, item) in all.iter().enumerate() { (members(&format!("{path}[{nth}]"), item)) } }
            Value::String(text) => { dt { (path) } dd { (text) } }
            other => { dt { (path) } dd { (other.to_string()) } }
        }
    }
}

fn table(texts: &[&str], numbers: &[&str], rows: impl Iterator<Item = Markup>) -> Markup {
    html! {
        table {
            thead { tr { @for name in texts { th { (name) } } @for name in numbers { th.number { (name) } } } }
            tbody { @for row in rows { tr { (row) } } }
        }
    }
}

fn token(Label { asset, symbol, decimals, marks: [undecoded, unexplained] }: Label<'_>) -> Markup {
    html! {
        (format!("{:#x}", asset.token))
        @if let Some(symbol) = symbol { " " bdi { b { (symbol) } } }
        @if let Some(id) = asset.token_id { ", item " (id) }
        @match decimals {
            Some(0) if asset.token_id.is_some() => {}
            Some(decimals) => { " (" (decimals) " decimals)" }
            None => " (smallest unit)",
        }
        @if undecoded { " †" }
        @if unexplained { " ‡" }
    }
}

fn amounts<const N: usize>(amounts: [&Amount; N], decimals: Option<u8>) -> Markup {
    html! { @for it in amounts { td.number { (amount(it, decimals)) } } }
}

/// In whole tokens, and below that as the file has it, if that differs.
fn amount(amount: &Amount, decimals: Option<u8>) -> Markup {
    let exact = amount.to_string();
    let whole = decimals.map(|decimals| in_whole_tokens(&exact, decimals.into())).filter(|whole| *whole != exact);
    let shown = whole.as_ref().unwrap_or(&exact);
    html! {
        span.unbroken[shown.len() <= UNBROKEN_CHARS] { (shown) }
        @if whole.is_some() { small { (exact) } }
    }
}

/// With commas between thousands, every digit, and no trailing zero.
fn in_whole_tokens(amount: &str, decimals: usize) -> String {
    let (sign, digits) = amount.split_at(usize::from(amount.starts_with('-')));
    let digits = format!("{digits:0>width$}", width = decimals + 1);
    let (whole, fraction) = digits.split_at(digits.len() - decimals);
    let groups = Vec::from_iter(whole.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy));
    format!("{sign}{}{}", groups.join(","), format!(".{fraction}").trim_end_matches(['0', '.']))
}

fn words(kind: BreakKind) -> &'static str {
    match kind {
        BreakKind::Differs => "differs",
        BreakKind::OnlyInBooks => "only in books",
        BreakKind::OnlyOnChain => "only on chain",
        BreakKind::WalletNotOwned => "wallet not owned",
    }
}
