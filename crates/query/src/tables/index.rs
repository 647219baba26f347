//! The functions that read the holdings index: balances, statements and movements, for the funds that a user may see.

mod calls;
mod findings;

pub(crate) use findings::Findings;

use super::registries::{batch, bytes, integers, texts};
use crate::threads::{each_on, forward, produce_on};
use crate::{Ask, At, Bound, Edge, Every, Extent, QueryError, Snapshot};
use admission::{Account, Held};
use corvid::{Address, Height};
use datafusion::arrow::array::{
    ArrayRef, BooleanArray, FixedSizeBinaryArray, RecordBatch, StringBuilder, TimestampMillisecondArray,
};
use datafusion::arrow::datatypes::DataType::{self, Boolean, Int64, Utf8};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::{stream::RecordBatchStreamAdapter, streaming::PartitionStream};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use ledger::{Ownership, User};
use sql::exact::{ADDRESS, HASH, NUMERIC};
use sql::tables::{FUNCTIONS, Function, Kind};
use sql::{error::invalid, exact, watermark::End};
use std::fmt::{self, Write};
use std::iter::repeat_n;
use std::sync::{Arc, OnceLock, Weak};
use tokio::{runtime::Handle, sync::Semaphore};

/// Each wallet is a look-up in the events, so a call may ask for no more than this, times its moments.
const MAX_WALLET_LOOK_UPS: usize = 1000;
const MAX_MOMENTS: usize = 400;

/// A table is read in this many partitions, each with this many lists under way.
const PARTITIONS: usize = 4;
const LISTS_AT_ONCE: usize = 16;
/// Fewer of movements, which come in pages of 10,000 rows.
const MOVEMENT_LISTS_AT_ONCE: usize = 2;
/// The pages of movements that are made at once for all of a statement's calls. The others wait.
const MOVEMENT_PAGES_AT_ONCE: usize = PARTITIONS * MOVEMENT_LISTS_AT_ONCE;

/// Whose rows are wanted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Owner {
    Fund(String),
    Wallet(Address),
}

/// A list of one owner's rows, through a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum List {
    Balances,
    Statement { from_block: Height },
    Movements { from_block: Height },
}

/// The values of one of [`List::fields`]. Text is converted to the field's type.
pub struct Cells(ArrayRef);

impl Cells {
    pub fn texts<T: fmt::Display>(values: impl Iterator<Item = Option<T>>) -> Self {
        let mut texts = StringBuilder::new();
        for value in values {
            match value.map(|value| write!(texts, "{value}")) {
                Some(_) => texts.append_value(""),
                None => texts.append_null(),
            }
        }
        Self(Arc::new(texts.finish()))
    }

    /// Whole numbers, in big-endian two's complement.
    pub fn numbers(mut values: impl ExactSizeIterator<Item = [u8; 40]>) -> Self {
        let numbers = exact::numbers(values.len(), |_, out| {
            values.next().into_iter().for_each(|value| exact::number::write_whole(value[0] >= 0x80, &value, out));
            Ok(())
        });
        Self(numbers.expect("no row fails"))
    }

    pub fn addresses(values: impl Iterator<Item = Address>) -> Self {
        let bytes = values.map(|address| address.0.0).collect::<Vec<_>>().into_flattened();
        Self(Arc::new(FixedSizeBinaryArray::new(size_of::<Address>() as i32, bytes.into(), None)))
    }

    pub fn bytes<T: AsRef<[u8]>>(values: impl Iterator<Item = Option<T>>) -> Self {
        Self(bytes(values))
    }

    pub fn integers(values: impl Iterator<Item = Option<u64>>) -> Self {
        Self(integers(values))
    }

    pub fn times(values: impl Iterator<Item = jiff::Timestamp>) -> Self {
        let times = TimestampMillisecondArray::from_iter_values(values.map(|time| time.as_millisecond()));
        Self(Arc::new(times.with_data_type(segment::Kind::Time.data_type())))
    }

    pub fn flags(values: impl Iterator<Item = bool>) -> Self {
        Self(Arc::new(values.map(Some).collect::<BooleanArray>()))
    }
}

/// Some rows of a list.
pub struct Listed {
    /// As in [`List::fields`].
    pub columns: Vec<Cells>,
    /// How many undecoded events, and how many unexplained, name the owner's wallets through the bound.
    pub wallet_events: [u64; 2],
    /// This part's share of the balances that are below zero, which may have no row. Movements go by their marks alone.
    pub negative_balances: u64,
}

/// Whatever answers from the holdings index. A list has at least one part, which may have no rows. Its rows come
/// in one order. Each part is awaited to its end, but between two parts a list must hold nothing that others wait for.
/// A page of movements is charged to `memory` while it is made.
pub trait HoldingsSource: Send + Sync {
    fn list(
        &self,
        bound: Bound,
        owner: Owner,
        list: List,
        memory: Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>>;
}

impl List {
    pub fn fields(self) -> Vec<(&'static str, DataType)> {
        let amounts = |names: &[&'static str]| names.iter().map(|&name| (name, NUMERIC)).collect();
        let own: Vec<_> = match self {
            List::Balances => amounts(&["amount", "token_id"]),
            List::Statement { .. } => {
                amounts(&["opening", "inflow", "outflow", "joined", "departed", "closing", "internal", "token_id"])
            }
            List::Movements { .. } => {
                let place = [("block", Int64), ("tx_index", Int64), ("event_index", Int64), ("tx_hash", HASH)];
                let parties = [("kind", Utf8), ("sender", ADDRESS), ("recipient", ADDRESS)];
                let time = [(super::scan::BLOCK_TIME, segment::Kind::Time.data_type())];
                place
                    .into_iter()
                    .chain(parties)
                    .chain(amounts(&["amount", "token_id", "balance"]))
                    .chain(time)
                    .chain([("wallet_count", Int64), ("wallets", Utf8)])
                    .collect()
            }
        };
        let marks = vec![("undecoded", Boolean), ("unexplained", Boolean), (NEGATIVE, Boolean)];
        let key = if self.is_of_movements() { vec![("movement_id", Utf8)] } else { Vec::new() };
        [vec![("token", ADDRESS)], own, marks, key].concat()
    }

    /// The place of a field that every list has.
    fn place_of(self, name: &str) -> usize {
        self.fields().iter().position(|field| field.0 == name).expect("every list has it")
    }

    fn is_of_movements(self) -> bool {
        matches!(self, List::Movements { .. })
    }

    fn at_once(self) -> usize {
        if self.is_of_movements() { MOVEMENT_LISTS_AT_ONCE } else { LISTS_AT_ONCE }
    }
}

/// In a table, [`WALLET_EVENTS`] stand just before it.
const NEGATIVE: &str = "negative";

const WALLET_EVENTS: [(&str, DataType); 2] = [("undecoded_events", Int64), ("unexplained_events", Int64)];

/// The index as one user sees it in one snapshot.
#[derive(Clone)]
pub(crate) struct Index {
    pub source: Arc<dyn HoldingsSource>,
    /// The node's own runtime, since the source may open sockets.
    pub home: Handle,
    pub snapshot: Snapshot,
    pub user: User,
    pub memory: Account,
}

impl fmt::Debug for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the holdings index")
    }
}

impl Index {
    pub fn functions(self) -> [(&'static str, Arc<dyn TableFunctionImpl>); FUNCTIONS.len()] {
        let (index, pages) = (Arc::new(self), Arc::new(Semaphore::new(MOVEMENT_PAGES_AT_ONCE)));
        FUNCTIONS.map(|(name, function)| {
            (name, Arc::new(IndexFunction { index: index.clone(), pages: pages.clone(), name, function }) as _)
        })
    }

    /// The wallet that `text` names, if it is an address. A fund may have the same name, and other rows.
    fn wallet_named(&self, text: &str) -> Result<Option<Address>, QueryError> {
        if text.len() != 42 || text.parse::<Address>().is_err() {
            return Ok(None);
        }
        let wallet = corvid::address::parse(text).map_err(|cause| QueryError::Invalid(format!("'{text}' {cause}")))?;
        let fund = self.snapshot.view.funds.get(text, self.snapshot.stamp.funds_version);
        let alone = [Ownership { wallet, from_block: 0, to_block: None }];
        if fund.is_some_and(|(_, stakes)| self.user.may_see(text) && *stakes != alone) {
            return invalid!(
                "{text} names both a fund and a wallet: for the wallet write it in another letter case, and for the \
                 fund pass NULL and add WHERE fund = '{text}'"
            );
        }
        Ok(Some(wallet))
    }

    /// The first block of a period.
    async fn block_after(&self, after: At) -> Result<Height, QueryError> {
        let is_early = after.is_before_chain(&self.snapshot.view);
        Ok(if is_early { 0 } else { self.bound_at(Some(after)).await?.block + 1 })
    }

    /// The query's own bound, or an earlier one with the same versions.
    async fn bound_at(&self, at: Option<At>) -> Result<Bound, QueryError> {
        let own = self.snapshot.bound()?;
        let Some(at) = at else { return Ok(own.clone()) };
        let ask = Ask { at: Some(at), ..self.snapshot.ask };
        let bound = Bound::resolve(own.view.clone(), &*self.snapshot.store, ask).await?;
        if bound.block > own.block {
            return invalid!("block {} is past this query's bound, block {}", bound.block, own.block);
        }
        Ok(bound)
    }
}

#[derive(Debug)]
struct IndexFunction {
    index: Arc<Index>,
    pages: Arc<Semaphore>,
    name: &'static str,
    function: Function,
}

/// One call's arguments.
#[derive(Clone, Debug)]
struct Call {
    index: Arc<Index>,
    pages: Arc<Semaphore>,
    function: Function,
    /// Empty if the statement is only being described.
    owners: Vec<Owner>,
    /// Of balances, or else the start and the end of a period. `None` is the bound, or the start of history.
    moments: Vec<Option<Edge>>,
    /// Cuts the period into intervals, each of which has a list.
    every: Option<Every>,
    /// Those of its statement, once that is planned.
    findings: Arc<OnceLock<Weak<Findings>>>,
}

impl TableFunctionImpl for IndexFunction {
    fn call_with_args(&self, args: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let call = self.call(args.exprs())?;
        let kind = match self.function {
            Function::Holdings => Kind::Holdings,
            _ => Kind::Index { is_one_list: call.is_one_list(), end: call.own_end() },
        };
        Ok(kind.table(call))
    }
}

impl IndexFunction {
    fn call(&self, args: &[Expr]) -> Result<Call, QueryError> {
        let (Self { index, pages, name, function }, Index { snapshot, user, .. }) = (self, &*self.index);
        let mut call = Call {
            index: index.clone(),
            pages: pages.clone(),
            function: *function,
            owners: Vec::new(),
            moments: Vec::new(),
            // It decides a statement's columns, which must be known before its value is.
            every: (*function == Function::Statement && args.len() == 4).then_some(Every::Month),
            findings: Arc::default(),
        };
        if args.iter().any(|arg| matches!(arg, Expr::Placeholder(_))) {
            return Ok(call);
        }
        let text = |arg: &Expr| match arg.as_literal() {
            Some(value) if value.is_null() => Ok(None),
            Some(value) if value.try_as_str().is_some() || value.data_type().is_integer() => {
                Ok(Some(value.to_string()))
            }
            _ => {
                invalid!("{name} takes constants: a name or address, and blocks or quoted dates such as '2026-12-31Z'")
            }
        };
        let mut args = args.iter().map(text).collect::<Result<Vec<_>, QueryError>>()?.into_iter();
        let takes_wallet = !matches!(function, Function::Holdings | Function::FundBalances);
        call.owners = match args.next().flatten() {
            Some(text) if takes_wallet && let Some(wallet) = index.wallet_named(&text)? => vec![Owner::Wallet(wallet)],
            Some(fund) if user.may_see(&fund) => vec![Owner::Fund(fund)],
            Some(fund) => return Err(QueryError::Forbidden(format!("{} may not see the fund {fund}", user.name))),
            None if *function == Function::Holdings => {
                return invalid!("{name} takes one fund, and NULL is none");
            }
            None => {
                let funds = snapshot.view.funds.names(snapshot.stamp.funds_version).map(|(fund, _)| fund);
                funds.filter(|fund| user.may_see(fund)).map(|fund| Owner::Fund(fund.to_owned())).collect()
            }
        };
        let last = args.as_slice().last().cloned().flatten().unwrap_or_default();
        if let Some(every) = last.strip_prefix("every ").filter(|_| args.len() == 3) {
            call.every = Some(every.parse()?);
            args.next_back();
        } else if call.every.is_some() || last.starts_with("every") {
            return invalid!("{name} takes a start, an end, and then 'every day', month, quarter or year");
        }
        call.moments = args.map(|at| at.map(|text| text.parse()).transpose()).collect::<Result<_, _>>()?;
        if call.moments.len() > MAX_MOMENTS {
            return Err(QueryError::Limit(format!("{name} takes up to {MAX_MOMENTS} blocks or dates")));
        }
        Ok(call)
    }
}

/// One list to be read, and what its rows say of it.
#[derive(Clone)]
struct Job {
    bound: Bound,
    as_of: Option<String>,
    fund: Option<String>,
    owner: Owner,
    list: List,
}

/// Some of a call's rows.
struct Part {
    columns: Vec<ArrayRef>,
    /// For a page of movements, until the plan has taken it.
    _memory: Option<Held>,
}

impl Call {
    fn list(&self, from_block: Height) -> List {
        match self.function {
            Function::Statement => List::Statement { from_block },
            Function::Movements => List::Movements { from_block },
            _ => List::Balances,
        }
    }

    fn is_one_list(&self) -> bool {
        let has_one_moment = self.every.is_none() && (self.moments.len() <= 1 || self.list(0) != List::Balances);
        match self.owners[..] {
            [Owner::Fund(_)] => has_one_moment && self.function != Function::WalletBalances,
            [Owner::Wallet(_)] => has_one_moment,
            _ => false,
        }
    }

    fn has_period(&self) -> bool {
        self.every.is_some() || self.list(0) != List::Balances
    }

    fn own_end(&self) -> Option<End> {
        let end = |moment: &Option<Edge>| match moment.as_ref()?.at {
            At::Block(block) => Some(End { block: block.try_into().unwrap_or(i64::MAX), ..End::NONE }),
            At::Time(time) => Some(End { time: time.as_millisecond(), ..End::NONE }),
        };
        let ends = self.moments.iter().skip(usize::from(self.has_period())).map(end).collect::<Option<Vec<_>>>()?;
        ends.into_iter().reduce(End::later)
    }

    fn fields(&self) -> Vec<(&'static str, DataType)> {
        let keys = match self.function {
            Function::Holdings => vec![],
            Function::FundBalances => vec![("fund", Utf8), ("as_of", Utf8), ("block", Int64)],
            Function::Statement | Function::Movements if self.every.is_none() => {
                vec![("fund", Utf8), ("wallet", ADDRESS)]
            }
            _ => vec![("fund", Utf8), ("wallet", ADDRESS), ("as_of", Utf8), ("block", Int64)],
        };
        let own = self.list(0).fields();
        let (before, after) = own.split_at(self.list(0).place_of(NEGATIVE));
        [&keys, before, &WALLET_EVENTS, after].concat()
    }

    /// Each list that an owner gets: its bound, how that was written, and its first block.
    async fn lists(&self) -> Result<Vec<(Bound, Option<String>, Height)>, QueryError> {
        let list = async |at: &Option<Edge>, from_block| {
            let bound = self.index.bound_at(at.as_ref().map(|it| it.at)).await?;
            Ok::<_, QueryError>((bound, at.clone().map(|it| it.text), from_block))
        };
        if !self.has_period() && !self.moments.is_empty() {
            return future::try_join_all(self.moments.iter().map(|at| list(at, 0))).await;
        }
        let [after, at] = [0, 1].map(|nth| self.moments.get(nth).cloned().flatten());
        let first = if let Some(after) = &after { self.index.block_after(after.at).await? } else { 0 };
        let whole = list(&at, first).await?;
        let Some(every) = self.every else { return Ok(vec![whole]) };
        let (extent, snapshot) = (Extent { from_block: first, bound: whole.0, after, at }, &self.index.snapshot);
        let intervals = every.intervals(&*snapshot.store, &extent, snapshot.ask.period).await?;
        Ok(intervals.into_iter().map(|it| (it.bound, Some(it.as_of), it.from_block)).collect())
    }

    async fn jobs(&self) -> Result<Vec<Job>, QueryError> {
        let (mut jobs, lists) = (Vec::new(), self.lists().await?);
        if self.owners.len() > 1 && lists.len() > MAX_MOMENTS {
            return Err(QueryError::Limit(format!("a call about all funds may have {MAX_MOMENTS} intervals")));
        }
        for (bound, as_of, from_block) in lists {
            let list = self.list(from_block);
            for owner in &self.owners {
                let fund = if let Owner::Fund(fund) = owner { Some(fund) } else { None };
                let owners = match fund.filter(|_| self.function == Function::WalletBalances) {
                    Some(fund) => wallets_of(&bound, fund)?,
                    None => vec![owner.clone()],
                };
                jobs.extend(owners.into_iter().map(|owner| Job {
                    bound: bound.clone(),
                    as_of: as_of.clone(),
                    fund: fund.cloned(),
                    owner,
                    list,
                }));
            }
            if self.function == Function::WalletBalances && jobs.len() > MAX_WALLET_LOOK_UPS {
                return Err(QueryError::Limit(format!(
                    "a call may look up {MAX_WALLET_LOOK_UPS} wallets: ask for fewer"
                )));
            }
        }
        Ok(jobs)
    }

    /// The columns of one partition's rows, some at a time.
    fn rows(self: Arc<Self>, partition: usize) -> BoxStream<'static, Result<Part, QueryError>> {
        let lists = async move {
            let jobs = self.jobs().await?.into_iter().skip(partition).step_by(PARTITIONS);
            let at_once = self.list(0).at_once();
            let read = move |job| each_on(self.index.home.clone(), self.clone().parts(job));
            Ok::<_, QueryError>(stream::iter(jobs).flat_map_unordered(at_once, read))
        };
        stream::once(lists).try_flatten().boxed()
    }

    fn parts(self: Arc<Self>, job: Job) -> BoxStream<'static, Result<Part, QueryError>> {
        let Index { source, memory, .. } = &*self.index;
        let parts = source.list(job.bound.clone(), job.owner.clone(), job.list, memory.clone());
        let parts = match self.findings.get().and_then(Weak::upgrade) {
            Some(findings) => findings.noting(&job, parts),
            None => parts,
        };
        let next = stream::try_unfold((self, job, parts), async |(call, job, mut parts)| {
            let is_paged = call.function == Function::Movements;
            let _place = if is_paged { call.pages.clone().acquire_owned().await.ok() } else { None };
            let Some(part) = parts.try_next().await? else { return Ok(None) };
            let columns = call.columns(&job, part);
            let bytes = columns.iter().map(|column| column.get_array_memory_size());
            let _memory = is_paged.then(|| call.index.memory.try_hold(bytes.sum())).transpose()?;
            Ok(Some((Part { columns, _memory }, (call, job, parts))))
        });
        next.boxed()
    }

    fn columns(&self, job: &Job, Listed { columns, wallet_events, .. }: Listed) -> Vec<ArrayRef> {
        let rows = columns[0].0.len();
        let wallet = if let Owner::Wallet(wallet) = job.owner { Some(wallet) } else { None };
        let key = |&(name, _): &(&str, DataType)| match name {
            "fund" => texts(repeat_n(job.fund.as_ref(), rows)),
            "wallet" => bytes(repeat_n(wallet, rows)),
            "as_of" => texts(repeat_n(job.as_of.as_ref(), rows)),
            _ => integers(repeat_n(Some(job.bound.block), rows)),
        };
        let fields = self.fields();
        let keys = fields[..fields.len() - columns.len() - WALLET_EVENTS.len()].iter().map(key);
        let counts = wallet_events.map(|count| integers(repeat_n(Some(count), rows)));
        let mut before = Vec::from_iter(columns.into_iter().map(|cells| cells.0));
        let after = before.split_off(job.list.place_of(NEGATIVE));
        keys.chain(before).chain(counts).chain(after).collect()
    }
}

/// Those that the fund owns at the bound.
fn wallets_of(bound: &Bound, fund: &str) -> Result<Vec<Owner>, QueryError> {
    let Some((_, stakes)) = bound.view.funds.get(fund, bound.funds_version) else {
        let why = format!("there is no fund named {fund:?} in version {} of the fund list", bound.funds_version);
        return Err(QueryError::UnknownFund(why));
    };
    let owned = stakes.iter().filter(|stake| stake.covers(bound.block)).map(|stake| stake.wallet);
    Ok(owned.collect::<std::collections::BTreeSet<_>>().into_iter().map(Owner::Wallet).collect())
}

#[derive(Debug)]
struct Partition {
    call: Arc<Call>,
    schema: SchemaRef,
    nth: usize,
}

impl PartitionStream for Partition {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (rows, schema) = (self.call.clone().rows(self.nth), self.schema.clone());
        let rows = produce_on(&self.call.index.home, |sender| forward(rows, sender));
        let batches = rows.map(move |part| Ok::<RecordBatch, _>(batch(schema.clone(), part?.columns)?));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}
