//! A verified file as a page fit to print. It shows all that the file has, so that its sender knows what is sent.
//!
//! The template engine escapes all text.

use crate::verdict::rule_in_words;
use crate::{Amount, Answer, BreakKind, Claim, Document, Fund, Report, SharedWallet, Signed, Verdict};
use corvid::Address;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde_json::{Value, json};

/// The page's inline style. Whatever shows the page under a security policy must allow it.
pub const PAGE_STYLE: &str = include_str!("page.css");

impl Signed {
    /// One HTML file that runs no script and fetches nothing.
    pub fn page(&self, verdict: &Verdict) -> String {
        let document = &self.document;
        html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                    meta name="viewport" content="width=device-width";
                    title { (verdict.title) }
                    style { (PreEscaped(PAGE_STYLE)) }
                }
                body {
                    header { p { "LedgerProof evidence" } h1 { (verdict.title) } }
                    dl {
                        dt { "File digest" } dd { (self.digest) }
                        dt { "Chain key" } dd { (document.chain_key) }
                        dt { "Cluster key" } dd { (document.cluster_key) }
                    }
                    p {
                        "This page only shows the signed file. Check the file with " code { "ledgerproof verify" }
                        " and keys from a source that you trust. Its " code { "--html" } " option draws the page again."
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
                    @if let Claim::Certificate(_, report) = self.claim() { (lists(report)) }
                    h2 { "The rest of the file" }
                    dl.rest { (members("", &rest(document))) }
                }
            }
        }
        .into_string()
    }
}

fn lists(report: &Report) -> Markup {
    html! {
        @match &report.answer {
            Answer::Holdings { rows } => {
                h2 { "Holdings: " (rows.len()) }
                (table(&["Token"], &["Amount"], rows.iter().map(|row| html! {
                    td { (token(row.token, &row.symbol, row.decimals, [row.undecoded, row.unexplained])) } (amounts([&row.amount]))
                })))
            }
            Answer::Statement { rows, .. } => {
                h2 { "Tokens: " (rows.len()) }
                @let columns = ["Opening", "In", "Out", "Joined", "Left", "Closing", "Internal"];
                // The token has a line to itself, or seven amounts would each be broken over several.
                (table(&[], &columns, rows.iter().flat_map(|row| [
                    html! { td.caption colspan="7" { (token(row.token, &row.symbol, row.decimals, [row.undecoded, row.unexplained])) } },
                    amounts(row.amounts()),
                ])))
            }
            Answer::Reconciliation { rows, matched, .. } => {
                h2 { "Breaks: " (rows.len()) ". Balances that agree: " (matched) }
                (table(&["Fund", "Token", "Break"], &["Books", "Chain", "Difference"], rows.iter().map(|row| html! {
                    td { (row.fund) }
                    td { (token(row.token, &row.symbol, row.decimals, [row.undecoded, row.unexplained])) }
                    td { (words(row.kind)) @if let Some(wallet) = row.wallet { " " (format!("{wallet:#x}")) } }
                    (amounts([&row.books, &row.chain, &row.difference]))
                })))
            }
        }
        p {
            "Amounts are in each token's smallest unit. † marks a token that has emitted undecoded events"
            @if report.unexplained.is_some() { ", and ‡ one whose unexplained events may have moved a balance" } "."
        }
        (shared_wallets(report.shared_wallets.as_deref().unwrap_or_default()))
        @if let Answer::Reconciliation { books, not_in_books, .. } = &report.answer {
            @if let Some(names) = not_in_books.as_ref().filter(|names| !names.is_empty()) {
                h2 { "Funds that are not in the books: " (names.len()) }
                (table(&["Fund"], &[], names.iter().map(|name| html! { td { (name) } })))
            }
            h2 { "Listed entries of the books: " (books.len()) }
            (table(&["Fund", "Token"], &["Amount"], books.iter().map(|entry| html! {
                td { (entry.fund) } td { (format!("{:#x}", entry.token)) } (amounts([&entry.amount]))
            })))
        }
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
        report,
        event,
        bound,
        opening,
        dispute,
        signature,
    } = document;
    json!({
        "format": format, "chain_id": chain_id, "chain_key": chain_key, "cluster_key": cluster_key, "log": log,
        "since": since, "report": report.as_ref().map(rest_of_report), "event": event, "bound": bound,
        "opening": opening, "dispute": dispute, "signature": signature,
        "finality": (!finality.is_corvid()).then_some(finality),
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
        undecoded,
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
            books: _,
        } => {
            json!({"books_sha256": books_sha256, "matched": matched, "omitted_funds": omitted_funds, "books_hash": books_hash})
        }
    };
    let without_wallets = Vec::from_iter(funds.iter().filter(|fund| fund.wallets.is_empty()).map(|fund| &fund.name));
    json!({
        "funds_version": funds_version, "decoder_version": decoder_version, "tokens_version": tokens_version,
        "funds_digest": funds_digest, "tokens_digest": tokens_digest, "decoder_digest": decoder_digest,
        "unexplained": unexplained, "undecoded": undecoded, "row_count": row_count, "rows_hash": rows_hash,
        "answer": answer, "funds with no wallet": without_wallets,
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

fn token(
    address: Address,
    symbol: &Option<String>,
    decimals: Option<u8>,
    [undecoded, unexplained]: [bool; 2],
) -> Markup {
    html! {
        (format!("{address:#x}"))
        @if let Some(symbol) = symbol { " " bdi { b { (symbol) } } }
        @if let Some(decimals) = decimals { " (" (decimals) " decimals)" }
        @if undecoded { " †" }
        @if unexplained { " ‡" }
    }
}

fn amounts<const N: usize>(amounts: [&Amount; N]) -> Markup {
    html! { @for amount in amounts { td.number { (amount) } } }
}

fn words(kind: BreakKind) -> &'static str {
    match kind {
        BreakKind::Differs => "differs",
        BreakKind::OnlyInBooks => "only in books",
        BreakKind::OnlyOnChain => "only on chain",
        BreakKind::WalletNotOwned => "wallet not owned",
    }
}
