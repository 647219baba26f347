//! The page that opens a package: what it is, a line for each certificate, and each fund's figures in whole tokens.

use super::{BreakList, Openings, Preparation, frame, openings, rows, table};
use crate::package::{INDEX_TABLE, MANIFEST, Manifest};
use crate::verdict::time;
use crate::{Bound, Claim, Signed};
use maud::{Markup, html};

/// The most rows of one certificate on the page. A browser could not open one with all of a large package's.
const SHOWN_ROWS: usize = 100;

/// A certificate's part of the page.
pub struct IndexPart {
    summary: Markup,
    figures: Markup,
}

impl IndexPart {
    pub fn new(file: &str, fund: Option<&str>, certificate: &Signed) -> Self {
        let (verdict, report) = (certificate.verdict(None), certificate.document.report.as_ref());
        let count = report.map_or(0, |report| report.row_count);
        let summary = html! {
            td { @if let Some(fund) = fund { a href={ "#" (file) } { bdi.name { (fund) } } } @else { (verdict.title) } }
            td { a href=(file) { (file) } }
            td.number { (count) }
            td.number { (verdict.warnings.len()) }
        };
        let figures = html! {
            h2 id=(file) { (verdict.title) }
            ul { @for line in &verdict.warnings { li { (line) } } }
            @if let (Claim::Certificate(bound, report), Some(_)) = (certificate.claim(), fund) {
                (rows(report, bound.block, SHOWN_ROWS))
                @if count > SHOWN_ROWS as u64 {
                    p { "These are " (SHOWN_ROWS) " of " (count) " rows, listed tokens first. " (INDEX_TABLE) " has all." }
                }
            }
        };
        Self { summary, figures }
    }

    pub fn bytes(&self) -> usize {
        self.summary.0.len() + self.figures.0.len()
    }
}

impl Manifest {
    pub fn index_page(&self, bound: &Bound, parts: &[IndexPart], before: &[Openings], breaks: &BreakList) -> String {
        let prepared = Preparation { time_ms: self.issued_ms, by: self.prepared_by.clone() };
        let terms = html! {
            dt { "Closed" } dd { (time(self.closed_ms)) }
            @if let Some(after) = self.after_ms { dt { "Opening cut-off" } dd { (time(after)) } }
            @if let Some(first) = self.from_block { dt { "First block" } dd { (first) } }
            @if let Some(cut_off) = bound.cut_off_ms { dt { "Cut-off" } dd { (time(cut_off)) } }
            dt { "Last block" } dd { (bound.block) " (" (time(bound.time_ms)) "), " (bound.block_hash) }
            dt { "Versions" }
            dd { "fund list " (self.funds_version) ", token list " (self.tokens_version) ", decoder " (self.decoder_version) }
        };
        let body = html! {
            p {
                "The signed " a href=(MANIFEST) { (MANIFEST) } " lists every file of this folder. Check them all with "
                code { "ledgerproof verify FOLDER" } " and keys from a source that you trust. "
                a href=(INDEX_TABLE) { (INDEX_TABLE) } " has every fund's rows, for a spreadsheet."
            }
            h2 { "Certificates: " (parts.len()) }
            (table(&["Of", "File"], &["Rows", "Warnings"], parts.iter().map(|part| part.summary.clone())))
            (openings::markup(before))
            (breaks.markup())
            p { (super::LEGEND) }
            @for part in parts { (part.figures) }
        };
        frame(&format!("Package of the period {:?}", self.period), &prepared, terms, body)
    }
}
