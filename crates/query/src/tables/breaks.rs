//! The table `breaks`: every register's, as they stand now. Under a closed period, they are those of its package.

use super::registries::{FUND, bytes, integers, lazy, texts};
use super::selection;
use crate::{QueryError, Snapshot};
use datafusion::arrow::array::{ArrayRef, TimestampMicrosecondArray};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::{catalog::TableProvider, logical_expr::Expr};
use futures::{FutureExt, future::BoxFuture};
use jiff::Timestamp;
use ledger::{PeriodName, User, View};
use sql::exact::{ADDRESS, HASH, NUMERIC};
use std::{collections::BTreeSet, sync::Arc};
use workpapers::{Finding, Row};

/// Gives the breaks that a user may see in a view: of some funds, or of all. It may be called on any runtime.
pub type BreaksSource = Arc<
    dyn Fn(View, User, Option<BTreeSet<String>>, Option<PeriodName>) -> BoxFuture<'static, Result<Vec<Row>, QueryError>>
        + Send
        + Sync,
>;

type Column = (&'static str, DataType, fn(&[Row]) -> ArrayRef);

fn text<T: ToString>(rows: &[Row], cell: impl Fn(&Row) -> Option<T>) -> ArrayRef {
    texts(rows.iter().map(|row| cell(row).map(|it| it.to_string())))
}

fn lower_case(name: impl std::fmt::Debug) -> Option<String> {
    Some(format!("{name:?}").to_lowercase())
}

fn times(rows: &[Row], cell: fn(&Row) -> Option<Timestamp>) -> ArrayRef {
    let times = TimestampMicrosecondArray::from_iter(rows.iter().map(|row| cell(row).map(Timestamp::as_microsecond)));
    Arc::new(times.with_timezone("UTC"))
}

fn found(rows: &[Row]) -> impl Iterator<Item = &Finding> {
    rows.iter().map(|row| &row.finding)
}

fn columns() -> [Column; 23] {
    use DataType::{Int64, Utf8};
    let time = || DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    [
        ("id", Utf8, |rows| text(rows, |it| Some(it.id))),
        ("register", Utf8, |rows| text(rows, |it| Some(it.register))),
        ("compared", Utf8, |rows| text(rows, |it| lower_case(it.compared))),
        ("run_block", Int64, |rows| integers(rows.iter().map(|it| Some(it.run_block)))),
        ("period", Utf8, |rows| text(rows, |it| it.period)),
        (FUND, Utf8, |rows| texts(found(rows).map(|it| Some(&it.fund)))),
        ("token", ADDRESS, |rows| bytes(found(rows).map(|it| Some(it.token)))),
        ("token_id", NUMERIC, |rows| text(rows, |it| it.finding.token_id.as_deref().copied())),
        ("wallet", ADDRESS, |rows| bytes(found(rows).map(|it| it.wallet))),
        ("kind", Utf8, |rows| texts(found(rows).map(|it| Some(&it.kind)))),
        ("state", Utf8, |rows| text(rows, |it| Some(it.state.name()))),
        ("books", NUMERIC, |rows| text(rows, |it| Some(it.finding.books.clone()))),
        ("chain", NUMERIC, |rows| text(rows, |it| Some(it.finding.chain.clone()))),
        ("difference", NUMERIC, |rows| text(rows, |it| Some(it.finding.difference.clone()))),
        ("tx_hash", HASH, |rows| bytes(found(rows).map(|it| it.tx_hash.as_deref()))),
        ("version", Int64, |rows| integers(rows.iter().map(|it| Some(it.version)))),
        ("opened_at", time(), |rows| times(rows, |it| Some(it.opened_at))),
        ("note", Utf8, |rows| texts(rows.iter().map(|it| it.note.as_ref()))),
        ("files", Int64, |rows| integers(rows.iter().map(|it| Some(it.files.len() as u64)))),
        ("explained_by", Utf8, |rows| texts(rows.iter().map(|it| it.explained_by.as_ref()))),
        ("explained_at", time(), |rows| times(rows, |it| it.explained_at)),
        ("approved_by", Utf8, |rows| texts(rows.iter().map(|it| it.approved_by.as_ref()))),
        ("approved_at", time(), |rows| times(rows, |it| it.approved_at)),
    ]
}

pub(crate) fn table(snapshot: &Snapshot, user: &User) -> Option<Arc<dyn TableProvider>> {
    let (source, view, user) = (snapshot.breaks.clone()?, snapshot.view.clone(), user.clone());
    let period = snapshot.ask.period;
    let make = move |filters: &[Expr]| {
        let funds = filters.iter().find_map(|filter| selection::texts(filter, FUND));
        let funds = funds.map(|funds| funds.into_iter().map(String::from).collect());
        let rows = source(view.clone(), user.clone(), funds, period);
        rows.map(|rows| rows.map(|rows| columns().map(|(.., column)| column(&rows)).into())).boxed()
    };
    Some(lazy(&columns().map(|(name, data_type, _)| (name, data_type)), Box::new(make)))
}
