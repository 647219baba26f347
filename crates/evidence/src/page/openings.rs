//! The part of a package's page that ties it to the period before.

use super::table;
use crate::package::OPENINGS_TABLE;
use maud::{Markup, html};

/// How the closing balances of one earlier period stand under the lists of the package's.
pub struct Openings {
    pub period: String,
    pub block: u64,
    pub differences: usize,
    /// Of those that the page has room for: whose, which asset, the closing, the opening and their difference.
    pub shown: Vec<[String; 5]>,
    /// The changes to the lists, likewise: whose, which wallet or token, and how it stood then and now.
    pub causes: Vec<[String; 4]>,
    /// The package's funds that the earlier period does not have.
    pub new_funds: Vec<String>,
}

fn cells(words: &[String], numbers: &[String]) -> Markup {
    html! {
        @for cell in words { td { bdi { (cell) } } }
        @for cell in numbers { td.number { (cell) } }
    }
}

pub(super) fn markup(all: &[Openings]) -> Markup {
    html! {
        h2 { "The period before" }
        @if all.is_empty() { p { "No closed period comes just before this one, so its opening balances were compared with none." } }
        @for Openings { period, block, differences, shown, causes, new_funds } in all {
            @if *differences == 0 {
                p { "Every closing balance of " (period) ", at block " (block) ", is the same under this period's lists." }
            } @else {
                p {
                    strong { "WARNING: opening balances that differ from the closing ones of " (period) ", at block " (block) ": " (differences) ". " }
                    a href=(OPENINGS_TABLE) { (OPENINGS_TABLE) } " has them all."
                }
                (table(&["Of", "Asset"], &["Closing", "Opening", "Difference"], shown.iter().map(|it| cells(&it[..2], &it[2..]))))
                p { "These changes to the lists lie between the two closes:" }
                (table(&["Fund", "Wallet or token", "Then", "Now"], &[], causes.iter().map(|it| cells(it, &[]))))
            }
            @if !new_funds.is_empty() {
                p { "These funds are not in " (period) ": " @for fund in new_funds { bdi.name { (fund) } ". " } }
            }
        }
    }
}
