//! A package's breaks: its table of them, their part of its page, and their attachments.

use super::packing::Packed;
use crate::http::error::Result;
use api::rows::{BREAK_COLUMNS, Rows, text};
use corvid::B256;
use evidence::package::{BREAKS_TABLE, attachment_name};
use evidence::{BreakList, ShownBreak};
use jiff::Timestamp;
use query::{Csv, Stamp};
use serde_json::json;
use workpapers::{Compared, Row, RunRow, Schedule, State};

/// A browser could not open a page with all of a large register's.
const SHOWN_BREAKS: usize = 2000;

#[derive(Default)]
pub struct Scheduled {
    pub list: BreakList,
    /// Unless no run was saved.
    pub table: Option<Packed>,
    /// The name of each in the package, and its SHA-256.
    pub attachments: Vec<(String, B256)>,
}

impl Scheduled {
    pub fn new(Schedule { runs, mut breaks, left_out, given_up }: Schedule, stamp: Stamp) -> Result<Self> {
        let list = BreakList { left_out, given_up, ..BreakList::default() };
        if runs.is_empty() {
            return Ok(Self { list, ..Self::default() });
        }
        let mut csv = Csv::new(BREAK_COLUMNS.split(' ').chain(["files"]), Some(stamp));
        for row in &breaks {
            let cells = Rows::pick(&json!(row), BREAK_COLUMNS).rows.concat();
            csv.row(cells.iter().map(text).chain([file_names(row).join(", ")]));
        }
        let attachments = breaks
            .iter()
            .flat_map(|row| file_names(row).into_iter().zip(row.files.iter().map(|it| it.sha256)))
            .collect();
        let states = [State::Open, State::Explained, State::Approved, State::Cleared];
        let count = |state| (format!("{state:?}"), breaks.iter().filter(|row| row.state == state).count());
        let counts = states.map(count).into();
        // Those that still need someone come first.
        breaks.sort_by_key(|row| row.state);
        let shown = breaks.iter().take(SHOWN_BREAKS).map(shown).collect();
        let list = BreakList { runs: runs.iter().map(in_words).collect(), counts, shown, ..list };
        Ok(Self { list, table: Some(Packed::other(BREAKS_TABLE.into(), &csv.take())?), attachments })
    }
}

fn file_names(row: &Row) -> Vec<String> {
    (1..).zip(&row.files).map(|(nth, file)| attachment_name(&format!("{} file {nth}", row.id), &file.name)).collect()
}

fn in_words(run: &RunRow) -> String {
    let RunRow { register, saved_by, saved_at, books_sha256, .. } = run;
    let what = if run.basis.compared == Compared::Balances { "balances" } else { "transactions" };
    let policy = run.policy.as_ref().map_or("exactly".into(), |policy| format!("under the policy {}", json!(policy)));
    format!(
        "In the register {register}, {saved_by} saved a run of {what} at {saved_at}. It compared the books with SHA-256 \
         {books_sha256:x} {policy}."
    )
}

fn shown(row: &Row) -> ShownBreak {
    let cells =
        Rows::pick(&json!(row), "whole_difference kind symbol token token_id wallet date tx_hash").rows.concat();
    let labels = ["", "", "", "item ", "wallet ", "", "transaction "];
    let about = labels.iter().zip(&cells[1..]).filter(|(_, cell)| !cell.is_null());
    let person = |name: &Option<String>, time: Option<Timestamp>| name.clone().zip(time.map(|it| it.to_string()));
    ShownBreak {
        id: row.id.to_string(),
        fund: row.finding.fund.to_string(),
        about: about.map(|(label, cell)| format!("{label}{}", text(cell))).collect(),
        state: format!("{:?}", row.state),
        note: api::inert(row.note.as_deref().unwrap_or_default()).into(),
        events: row.events.iter().map(ToString::to_string).collect(),
        files: file_names(row),
        people: [person(&row.explained_by, row.explained_at), person(&row.approved_by, row.approved_at)],
        difference: cells[0].as_str().map_or_else(|| format!("{} base units", row.finding.difference), String::from),
    }
}
