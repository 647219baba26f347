//! Joins the query engine's bounds and errors to the holdings index, which know nothing of each other.

use admission::Account;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use holdings::{Amount, AsOf, Cursor, Holding, Holdings, HoldingsError, Label, Movement};
use holdings::{Rows, StatementLine, Subject, Warnings};
use query::{Bound, Cells, HoldingsSource, List, Listed, Owner, QueryError};
use std::sync::Arc;

pub fn as_of(bound: &Bound) -> AsOf {
    let Bound { block, block_hash, funds_version: funds, tokens_version: tokens, decoder_version: decoder, .. } =
        *bound;
    AsOf { view: bound.view.clone(), block, block_hash, funds, tokens, decoder }
}

/// For every interface.
pub fn classify(error: HoldingsError) -> QueryError {
    let class = match error {
        HoldingsError::UnknownFund { .. } => QueryError::UnknownFund,
        HoldingsError::Invalid(_) => QueryError::Invalid,
        HoldingsError::Limit(_) => QueryError::Limit,
        HoldingsError::NotReady(_) => QueryError::NotReady,
        HoldingsError::Unavailable(_) => QueryError::Unavailable,
        HoldingsError::Busy(_) => QueryError::Busy,
    };
    class(error.to_string())
}

/// Answers SQL's functions of the holdings index.
pub struct SqlHoldings(pub Arc<Holdings>);

type Parts = BoxStream<'static, Result<Listed, HoldingsError>>;

impl HoldingsSource for SqlHoldings {
    fn list(
        &self,
        bound: Bound,
        owner: Owner,
        list: List,
        memory: Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        let subject = match owner {
            Owner::Fund(fund) => Subject::Fund(fund),
            Owner::Wallet(wallet) => Subject::Wallet(wallet),
        };
        let mut parts =
            stream::once(parts(self.0.clone(), as_of(&bound), subject, list, memory.clone())).try_flatten().boxed();
        stream::poll_fn(move |context| memory.enter(|| parts.poll_next_unpin(context))).map_err(classify).boxed()
    }
}

async fn parts(
    service: Arc<Holdings>,
    as_of: AsOf,
    subject: Subject,
    list: List,
    memory: Account,
) -> Result<Parts, HoldingsError> {
    let parts = match list {
        List::Balances => {
            // Every row has the counts of all parts.
            let parts: Vec<_> = service.holdings_in_parts(&as_of, &subject, of_balances).await?.try_collect().await?;
            let mut warnings = Warnings::default();
            parts.iter().for_each(|(_, theirs)| warnings.add(theirs));
            return Ok(stream::iter(parts).map(move |part| Ok(listed(part, &warnings))).boxed());
        }
        List::Statement { from_block } => service.statement_in_parts(&as_of, &subject, from_block, of_lines).await?,
        List::Movements { from_block } => {
            let first = Cursor::first(&as_of, Some(subject.clone()), from_block, None);
            let parts = service.clone().all_movements(as_of.clone(), first, memory, of_movements);
            parts.map_ok(|columns| (columns, Warnings::default())).boxed()
        }
    };
    let warnings = service.wallets_warnings(&as_of, &subject).await?;
    Ok(parts.map_ok(move |part| listed(part, &warnings)).boxed())
}

fn listed((columns, own): (Vec<Cells>, Warnings), of_list: &Warnings) -> Listed {
    let wallet_events = [of_list.undecoded.wallet_events, of_list.unexplained.wallet_events];
    Listed { columns, wallet_events, negative_balances: own.negative_balances }
}

fn amounts<T>(rows: &[T], amount: fn(&T) -> Amount) -> Cells {
    Cells::numbers(rows.iter().map(|row| amount(row).to_be_bytes()))
}

/// A list's own columns, between the token and the marks.
fn marked<T>(rows: &[T], key: fn(&T) -> (corvid::Address, &Label), own: impl IntoIterator<Item = Cells>) -> Vec<Cells> {
    let marks = || rows.iter().map(|row| key(row).1.marks);
    let marks = [Cells::flags(marks().map(|it| it.undecoded)), Cells::flags(marks().map(|it| it.unexplained))];
    let negative = Cells::flags(rows.iter().map(|row| key(row).1.negative));
    [Cells::addresses(rows.iter().map(|row| key(row).0))]
        .into_iter()
        .chain(own)
        .chain(marks)
        .chain([negative])
        .collect()
}

fn of_balances(rows: Rows) -> Vec<Cells> {
    let rows: Vec<Holding> = rows.collect();
    let ids = Cells::texts(rows.iter().map(|row| row.token_id));
    marked(&rows, |row| (row.token, &row.label), [amounts(&rows, |row| row.amount), ids])
}

fn of_lines(rows: Vec<StatementLine>) -> Vec<Cells> {
    let columns: [fn(&StatementLine) -> Amount; 7] = [
        |it| it.opening,
        |it| it.inflow,
        |it| it.outflow,
        |it| it.joined,
        |it| it.left,
        |it| it.closing,
        |it| it.internal,
    ];
    let ids = Cells::texts(rows.iter().map(|row| row.token_id));
    marked(&rows, |row| (row.token, &row.label), columns.map(|amount| amounts(&rows, amount)).into_iter().chain([ids]))
}

fn of_movements(rows: &[Movement]) -> Vec<Cells> {
    let columns = [
        Cells::integers(rows.iter().map(|row| Some(row.block))),
        Cells::integers(rows.iter().map(|row| row.tx_index.map(u64::from))),
        Cells::integers(rows.iter().map(|row| row.event_index.map(u64::from))),
        Cells::bytes(rows.iter().map(|row| row.tx_hash)),
        Cells::texts(rows.iter().map(|row| Some(row.kind.name()))),
        Cells::bytes(rows.iter().map(|row| row.sender)),
        Cells::bytes(rows.iter().map(|row| row.recipient)),
        amounts(rows, |row| row.amount),
        Cells::texts(rows.iter().map(|row| row.token_id)),
        amounts(rows, |row| row.balance),
        Cells::times(rows.iter().map(|row| row.time)),
        Cells::integers(rows.iter().map(|row| Some(row.carriers.as_ref()?.wallet_count))),
        Cells::texts(rows.iter().map(Movement::wallets)),
    ];
    let mut columns = marked(rows, |row| (row.token, &row.label), columns);
    columns.push(Cells::texts(rows.iter().map(|row| Some(&row.movement_id))));
    columns
}
