//! A package's breaks: its table of them, their part of its page, and their attachments.

use super::included::SavedBooks;
use super::packing::Packed;
use crate::http::error::Result;
use api::rows::{BREAK_COLUMNS, Rows, text};
use corvid::B256;
use evidence::package::{BREAKS_TABLE, attachment_name};
use evidence::{BreakList, ShownBreak};
use jiff::Timestamp;
use ledger::warning::counted;
use query::{Csv, Stamp};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use workpapers::{Attachment, Compared, Method, Row, RunRow, Schedule, ScheduledRun, State};

/// A browser could not open a page with all of a large register's.
const SHOWN_BREAKS: usize = 2000;

/// The most funds that a sentence names.
const NAMED_FUNDS: usize = 20;

/// The warning of funds whose books nothing in the package has compared: no run, and no included certificate.
pub fn never_compared(list: &BreakList, included: &BTreeSet<String>) -> Option<String> {
    let [balances, transactions] = &list.left_out;
    let lacks_all = |&fund: &&String| transactions.binary_search(fund).is_ok() && !included.contains(fund);
    let funds = Vec::from_iter(balances.iter().filter(lacks_all).cloned());
    (!funds.is_empty())
        .then(|| format!("No reconciliation of this period has compared the books of {}.", named(&funds)))
}

#[derive(Default)]
pub struct Scheduled {
    pub list: BreakList,
    /// Unless no run was saved.
    pub table: Option<Packed>,
    /// The name of each in the package, and its SHA-256.
    pub attachments: Vec<(String, B256)>,
    pub books: SavedBooks,
}

impl Scheduled {
    pub fn new(
        Schedule { runs, mut breaks, last_runs, given_up, stale }: Schedule,
        funds: &BTreeSet<String>,
        stamp: Stamp,
        has_attachment: impl Fn(B256) -> bool,
    ) -> Result<Self> {
        let lacking =
            |compared| funds.iter().filter(|&it| !last_runs.contains_key(&(compared, it.clone()))).cloned().collect();
        let left_out = [Compared::Balances, Compared::Transactions].map(lacking);
        let of_losses = given_up.iter().map(|(first, last)| {
            format!(
                "The entries {first} to {last} of the registers were lost, and were given up with those that built on them. So \
                 this period's breaks may be missing, or stand as they did earlier."
            )
        });
        let of_sums = runs.iter().filter(|it| it.is_material).map(|it| {
            let RunRow { register, saved_at, .. } = &it.run;
            format!("In the run of {register} at {saved_at}, the small differences together reach the threshold. So the books do not agree.")
        });
        let of_restore = stale.map(|(time, funds)| {
            format!(
                "At {time:.0} the registers were restored from a copy. If that was not the newest, any later entries were \
                 lost. A last run or an explanation of {} is from before then. So this period's breaks may be missing, or \
                 stand as they did earlier.",
                named(&Vec::from_iter(funds))
            )
        });
        let of_disputes = runs.iter().filter(|it| it.is_disputed).map(|it| {
            let RunRow { register, saved_at, .. } = &it.run;
            format!(
                "The earlier run of {register} at {saved_at} looked at blocks that were disputed, and is not known to be later than \
                 the resolution. A break that only it found may name a movement that the chain does not have."
            )
        });
        let of_policy = counted(
            last_runs.values().map(|run| run.set_aside + run.cancelled_rounding).sum(),
            "Differences that the last runs set aside as small or excluded",
            "They are not among the breaks",
        );
        let lost = breaks
            .iter()
            .flat_map(|row| row.files.iter().filter(|it| !has_attachment(it.sha256)).map(move |it| (row.id, it)));
        let of_files = lost.map(|(id, Attachment { sha256, .. })| {
            format!("A file that explains {id} was lost, and is not in the package. Its SHA-256 is {sha256:x}.")
        });
        let of_tokens = shared_tokens(&breaks);
        let warnings = of_losses
            .chain(of_files)
            .chain(of_restore)
            .chain(of_disputes)
            .chain(of_sums)
            .chain(runs.iter().flat_map(own_warnings))
            .chain(runs.iter().flat_map(unknown))
            .chain(of_policy)
            .chain(of_tokens)
            .collect();
        let list = BreakList { left_out, warnings, ..BreakList::default() };
        if runs.is_empty() {
            return Ok(Self { list, ..Self::default() });
        }
        let mut csv = Csv::new(BREAK_COLUMNS.split(' ').chain(["files", "reason"]), Some(stamp));
        for row in &breaks {
            let cells = Rows::pick(&json!(row), BREAK_COLUMNS).rows.concat();
            csv.row(cells.iter().map(text).chain([file_names(row).join(", "), row.reason.unwrap_or_default().into()]));
        }
        let attachments = breaks
            .iter()
            .flat_map(|row| file_names(row).into_iter().zip(row.files.iter().map(|it| it.sha256)))
            .filter(|&(_, sha256)| has_attachment(sha256))
            .collect();
        let count = |state| (state_in_words(state), breaks.iter().filter(|row| row.state == state).count());
        let counts = State::ALL.map(count).into();
        // Those that still need someone come first.
        breaks.sort_by_key(|row| row.state);
        let shown = breaks.iter().take(SHOWN_BREAKS).map(shown).collect();
        let list = BreakList { runs: runs.iter().map(in_words).collect(), counts, shown, ..list };
        Ok(Self {
            list,
            table: Some(Packed::other(BREAKS_TABLE.into(), &csv.take())?),
            attachments,
            books: SavedBooks::new(last_runs, &breaks),
        })
    }
}

/// What a run has warned of, for the funds whose last run it is.
fn own_warnings(ScheduledRun { run, standing_warnings, .. }: &ScheduledRun) -> impl Iterator<Item = String> {
    let RunRow { register, saved_at, .. } = run;
    standing_warnings.iter().map(move |(line, funds)| {
        format!("The run of {register} at {saved_at} has a warning for {}: {line}", named(funds))
    })
}

/// A warning for each thing that a run of 0.7.0 has not kept.
fn unknown(run: &ScheduledRun) -> impl Iterator<Item = String> {
    let RunRow { register, saved_at, .. } = &run.run;
    let questions = [
        run.may_hide_warnings.then_some("it had warnings, such as of a negative balance"),
        run.may_hide_rounding.then_some("it set rounding aside"),
        run.may_be_material.then_some("these funds' own small differences together reach the threshold"),
    ];
    questions.into_iter().flatten().map(move |question| {
        format!("The run of {register} at {saved_at} was saved by 0.7.0, which did not keep whether {question}. Save it again.")
    })
}

/// A warning for each two people of whom one could have done what both did.
fn shared_tokens(breaks: &[Row]) -> Vec<String> {
    let mut counts = BTreeMap::<_, u64>::new();
    for row in breaks.iter().filter(|row| row.one_made_the_others_token) {
        let [explainer, approver] = [&row.explained_by, &row.approved_by].map(|it| it.as_deref().unwrap_or_default());
        *counts.entry((explainer, approver)).or_default() += 1;
    }
    let warning = |((explainer, approver), count)| {
        format!(
            "Breaks that {explainer:?} explained and {approver:?} approved: {count}. One of the two made the other's token, and so could have done both."
        )
    };
    counts.into_iter().map(warning).collect()
}

fn file_names(row: &Row) -> Vec<String> {
    (1..).zip(&row.files).map(|(nth, file)| attachment_name(&format!("{} file {nth}", row.id), &file.name)).collect()
}

fn state_in_words(state: State) -> String {
    let name = state.name().replace('_', " ");
    name[..1].to_uppercase() + &name[1..]
}

fn named(funds: &[String]) -> String {
    if funds.len() > NAMED_FUNDS { format!("{} funds", funds.len()) } else { format!("{funds:?}") }
}

fn in_words(ScheduledRun { run, funds, by_wallet, set_aside, warnings, .. }: &ScheduledRun) -> String {
    let RunRow { register, saved_by, saved_at, books_sha256, method, .. } = run;
    let Method { window_days, zone, netting, reading } = method;
    let what = if run.basis.compared == Compared::Balances { "balances" } else { "transactions" };
    let whose = named(funds);
    let ways = [
        Some(run.policy.as_ref().map_or("exactly".into(), |policy| format!("under the policy {}", json!(policy)))),
        Some(match *by_wallet {
            0 => "by fund".into(),
            all if all == funds.len() => "wallet by wallet".into(),
            some => format!("wallet by wallet for {some} of the funds"),
        }),
        zone.as_ref().map(|zone| format!("with their dates in the zone {zone}")),
        window_days.map(|days| format!("with a window of {days} days")),
        netting.map(|netting| format!("with netting by {}", text(&json!(netting)))),
        run.until_block.map(|block| format!("with movements through block {block}")),
    ];
    let ways = Vec::from_iter(ways.into_iter().flatten()).join(", ");
    let reading = if reading.is_empty() { String::new() } else { format!(" It read them with {reading:?}.") };
    let set_aside =
        if *set_aside > 0 { format!(" Differences that it set aside: {set_aside}.") } else { String::new() };
    let warnings = String::from_iter(warnings.iter().map(|line| format!(" It warned: {line}")));
    format!(
        "In the register {register}, {saved_by} saved a run of the {what} of {whose} at {saved_at}. It compared the books with \
         SHA-256 {books_sha256:x} {ways}.{reading}{set_aside}{warnings}"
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
        state: state_in_words(row.state),
        reason: row.reason,
        note: row.note.clone().unwrap_or_default(),
        events: row.events.iter().map(ToString::to_string).collect(),
        files: file_names(row),
        people: [person(&row.explained_by, row.explained_at), person(&row.approved_by, row.approved_at)],
        difference: cells[0].as_str().map_or_else(|| format!("{} base units", row.finding.difference), String::from),
    }
}
