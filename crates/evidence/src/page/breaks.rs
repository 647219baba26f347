//! The part of a package's page that lists the breaks of saved reconciliations, and who has signed each off.

use super::table;
use crate::package::BREAKS_TABLE;
use maud::{Markup, html};

/// The package's breaks, in words.
#[derive(Default)]
pub struct BreakList {
    /// A sentence for each run.
    pub runs: Vec<String>,
    /// How many breaks are in each state.
    pub counts: Vec<(String, usize)>,
    /// Those that the page has room for.
    pub shown: Vec<ShownBreak>,
    /// The package's funds whose balances no run has compared, and the same for transactions.
    pub left_out: [Vec<String>; 2],
    /// What the rows do not show.
    pub warnings: Vec<String>,
}

pub struct ShownBreak {
    pub id: String,
    pub fund: String,
    /// Its kind, asset, wallet and transaction.
    pub about: Vec<String>,
    pub state: String,
    /// Why it is set aside.
    pub reason: Option<&'static str>,
    pub note: String,
    pub events: Vec<String>,
    /// The names of its attachments in the package.
    pub files: Vec<String>,
    /// Who explained it and who approved it, each with the time.
    pub people: [Option<(String, String)>; 2],
    pub difference: String,
}

impl BreakList {
    /// How many are not cleared, in words.
    pub fn unresolved(&self) -> Option<String> {
        let counts = self.counts.iter().filter(|(state, count)| *count > 0 && state != "Cleared");
        let counts = Vec::from_iter(counts.map(|(state, count)| format!("{count} {}", state.to_lowercase())));
        (!counts.is_empty()).then(|| format!("{BREAKS_TABLE} has breaks: {}.", counts.join(", ")))
    }

    pub(super) fn markup(&self) -> Markup {
        let all: usize = self.counts.iter().map(|(_, count)| count).sum();
        let headings = ["Break", "Fund", "Of", "State", "Explanation", "Explained by", "Approved by"];
        html! {
            h2 { "Breaks" }
            @for line in &self.warnings { p { strong { "WARNING: " (line) } } }
            @if self.runs.is_empty() {
                p { "No reconciliation of these funds was saved for just this period's blocks and versions." }
            } @else {
                @for (what, funds) in ["balances", "transactions"].iter().zip(&self.left_out).filter(|it| !it.1.is_empty()) {
                    p { "No run has compared the " (what) " of these funds: " @for fund in funds { bdi.name { (fund) } ". " } }
                }
                ul { @for run in &self.runs { li { bdi { (run) } } } }
                p {
                    @for (state, count) in &self.counts { (state) ": " (count) ". " }
                    "An approved break is still a break. One that is set aside or superseded may still be in the books: "
                    "the last run has not shown that it agrees exactly, or is of another register. Explanations are their authors' words, and nothing here proves them. "
                    @if self.shown.len() < all { "These are " (self.shown.len()) " of " (all) " breaks. " }
                    a href=(BREAKS_TABLE) { (BREAKS_TABLE) } " has them all."
                }
                (table(&headings, &["Books less chain"], self.shown.iter().map(ShownBreak::cells)))
            }
        }
    }
}

impl ShownBreak {
    fn cells(&self) -> Markup {
        html! {
            td { (self.id) }
            td { bdi.name { (self.fund) } }
            td { @for line in &self.about { bdi { (line) } br; } }
            td { (self.state) @if let Some(reason) = self.reason { br; (reason) } }
            td {
                @for line in self.note.lines() { bdi { (line) } br; }
                @for event in &self.events { "Event " (event) br; }
                @for file in &self.files { a href=(file) download { (file) } br; }
            }
            @for person in &self.people {
                td { @if let Some((name, time)) = person { bdi { (name) } br; (time) } }
            }
            td.number { (self.difference) }
        }
    }
}
