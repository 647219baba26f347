//! Ties a package to the period before: the closing balances of that, under its own lists and under the package's.

use super::package::once_ready;
use super::packing::Packed;
use crate::http::error::Result;
use crate::http::question::Question;
use crate::http::request::Caller;
use crate::node::Node;
use crate::sql_holdings::as_of;
use admission::Account;
use api::rows::{Rows, text};
use evidence::{Openings, package::OPENINGS_TABLE};
use holdings::{AsOf, Restatements, Subject, long_work};
use ledger::{Period, PeriodName, Periods};
use query::{Bound, Csv, Stamp};
use serde_json::{Value, json};

/// The table's own columns, and then the fields of a restatement that stand under them.
const COLUMNS: &str = "period_before block fund wallet token token_id symbol whole_closing whole_opening whole_difference \
    closing opening difference negative";
const FIELDS: &str = "fund wallet token token_id symbol whole_closed whole_restated whole_difference closed restated difference negative";

/// Of the differences, and of their causes.
const SHOWN_ROWS: usize = 1000;

/// Those that end just before `period` starts. If it starts with the chain, those that end last before it does.
fn before<'a>(periods: &'a Periods, period: &Period) -> impl Iterator<Item = &'a Period> {
    let earlier = periods.iter().map(|it| it.terms.block).filter(|&block| block < period.terms.block);
    let block = period.terms.from_block.checked_sub(1).or(earlier.max());
    periods.iter().filter(move |it| Some(it.terms.block) == block)
}

/// A package of all funds also shows those that have been removed since. The table is `None` if nothing differs.
pub async fn openings(
    node: &Node,
    caller: &Caller,
    (period, bound): (&Period, &Bound),
    (subjects, is_of_all): (&[Subject], bool),
    memory: &Account,
) -> Result<(Vec<Openings>, Option<Packed>)> {
    let mut all = Vec::new();
    for earlier in before(&caller.view.periods, period) {
        let closed = Question { period: Some(earlier.name), ..Question::default() }.bound(node, caller).await?;
        let is_removed = |fund: &String| is_of_all && bound.view.funds.since(fund, bound.funds_version).is_none();
        let removed = caller.visible_funds(closed.funds_version).filter(is_removed).map(Subject::Fund);
        let subjects = Vec::from_iter(subjects.iter().cloned().chain(removed));
        let sides = [as_of(&closed), AsOf { block: closed.block, block_hash: closed.block_hash, ..as_of(bound) }];
        let found = once_ready(|| node.holdings.restatements(sides.clone(), subjects.clone(), None, memory)).await?;
        all.push((earlier.name, closed.block, found));
    }
    let (rows, stamp) = (all.iter().map(|it| it.2.restatements.len()).sum(), bound.stamp());
    long_work(rows, move || {
        let table = (rows > 0).then(|| Packed::other(OPENINGS_TABLE.into(), &table(&all, stamp))).transpose()?;
        Ok((all.into_iter().map(in_words).collect(), table))
    })
    .await
}

type Tied = (PeriodName, corvid::Height, Restatements);

fn table(all: &[Tied], stamp: Stamp) -> bytes::Bytes {
    let mut csv = Csv::new(COLUMNS.split(' '), Some(stamp));
    for (period, block, found) in all {
        for cells in found.restatements.iter().flat_map(|row| Rows::pick(&json!(row), FIELDS).rows) {
            csv.row([period.to_string(), block.to_string()].into_iter().chain(cells.iter().map(text)));
        }
    }
    csv.take()
}

fn in_words((period, block, Restatements { restatements, corrections, new_funds }): Tied) -> Openings {
    let words = |row: &Value, fields| {
        Vec::from_iter(Rows::pick(row, fields).rows.concat().iter().filter(|it| !it.is_null()).map(text)).join(" ")
    };
    let amount = |row: &Value, field: &str| match Rows::pick(row, &format!("whole_{field}")).rows[0][0].as_str() {
        Some(whole) => whole.into(),
        None => format!("{} base units", text(&row[field])),
    };
    let shown = |row: Value| {
        let [closing, opening, difference] = ["closed", "restated", "difference"].map(|field| amount(&row, field));
        [words(&row, "fund wallet"), words(&row, "symbol token token_id"), closing, opening, difference]
    };
    let cause = |row: Value| ["fund", "wallet token", "was", "now"].map(|fields| words(&row, fields));
    Openings {
        period: period.to_string(),
        block,
        differences: restatements.len(),
        shown: restatements.iter().take(SHOWN_ROWS).map(|row| shown(json!(row))).collect(),
        causes: corrections.iter().take(SHOWN_ROWS).map(|row| cause(json!(row))).collect(),
        new_funds,
    }
}
