//! A verified file as a page fit to print. The template engine escapes all text.

use crate::verdict::rule_in_words;
use crate::{Amount, Answer, BreakKind, Claim, Event, Fund, Report, Signed, Verdict};
use corvid::Address;
use maud::{DOCTYPE, Markup, PreEscaped, html};

/// The page's inline style. Whatever shows the page under a security policy must allow it.
pub const PAGE_STYLE: &str = include_str!("page.css");

/// Wallets that the page lists. A giant fund's would fill hundreds of sheets, and the file has them all.
const PRINTED_WALLETS: usize = 200;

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
                    h2 { "Proved by the file" }
                    ul { @for line in &verdict.proved { li { (line) } } }
                    h2 { "Only attested by the cluster" }
                    ul { @for line in &verdict.attested { li { (line) } } }
                    @match self.claim() {
                        Claim::Certificate(_, report) => (rows(report)),
                        Claim::Event(_, event) => (fields(event)),
                        Claim::Link(_) => {}
                    }
                }
            }
        }
        .into_string()
    }
}

fn rows(report: &Report) -> Markup {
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
                    td { (words(row.kind)) }
                    (amounts([&row.books, &row.chain, &row.difference]))
                })))
            }
        }
        p {
            "Amounts are in each token's smallest unit. † marks a token that has emitted undecoded events"
            @if report.unexplained.is_some() { ", and ‡ one whose unexplained events may have moved a balance" } "."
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
        @let printed = all().take(PRINTED_WALLETS);
        (table(&["Fund", "Wallet"], &["From block", "Until before"], printed.map(|(fund, held)| html! {
            td { (fund.name.as_deref().unwrap_or_default()) }
            td { (format!("{:#x}", held.wallet)) }
            td.number { (held.from_block) }
            td.number { @if let Some(block) = held.to_block { (block) } }
        })))
        @if all().count() > PRINTED_WALLETS {
            p { "These are the first " (PRINTED_WALLETS) ". The file lists them all." }
        }
    }
}

fn fields(event: &Event) -> Markup {
    html! {
        h2 { "The event" }
        dl {
            @for (nth, topic) in event.topics.iter().enumerate() { dt { "Topic " (nth) } dd { (topic) } }
            dt { "Data" } dd { (event.data) }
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
    }
}
